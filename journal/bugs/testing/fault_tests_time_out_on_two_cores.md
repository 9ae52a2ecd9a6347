# The fault tests timed out on two cores

Status: fixed

**Found by** the project's own run of `go test ./...` on a machine with two cores, without root (a model).

**Symptom.** `test/faults` reached Go's timeout of 10 minutes per package. No test had failed or hung.

**Cause.** With two cores, that package runs one test at a time. It had both the tests on real processes, which mostly wait, and those in virtual time, which compute for minutes.

**Fix.** The tests in virtual time are now the package `test/virtualfaults`. Their limits, workloads and seeds are unchanged.

**Test.** The same command. CI does not repeat it, because it takes about 45 minutes there. `test/backup` took 8 minutes in that run, and is the next to reach the timeout.

**Cost.** None.
