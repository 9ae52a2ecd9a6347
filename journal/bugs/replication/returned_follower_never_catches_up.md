# Pipelined appends kept a returned follower paused

Status: fixed

**Found by** an independent check of [the pipelining](paused_follower_never_catches_up.md) (a model), on real processes and before any release.

**Symptom.** After a restart under steady writes, a node stayed unready and without read leases.

**Cause.** A pause ends when the follower has answered all appends. Each new entry was pipelined at once, so one was always in flight.

**Fix.** Unless commits wait for the follower, pipelining ends with the first append that reaches the end of the log.

**Test.** `TestReadersOfBusyShardsGetTheirLeasesBackAfterACut`. On real processes, the node is ready after 10 s.
