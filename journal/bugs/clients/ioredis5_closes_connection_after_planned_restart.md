# ioredis 5 closes its new connection 5 s after a restart

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** With the guide's options, ioredis 5.11 destroyed its healthy connection 5 s after a reconnect, and lost the elements of 10 pops in flight.

**Cause.** That version does not clear the timer of `socketTimeout` when a connection closes with a pending command. It does the same on Valkey.

**Fix.** The guide's options for version 5 omit `socketTimeout`, and the same workload loses nothing. `TestClientsKeepOrderAndConditionsWhileNodesFail` uses them.

**Cost.** Without a load balancer, version 5 stays at a silent node, and its commands fail after `commandTimeout`.

**Test.** `TestIoredis5OptionsCauseNoSecondDisconnect` reads the options from the guide, and fails with the earlier ones.
