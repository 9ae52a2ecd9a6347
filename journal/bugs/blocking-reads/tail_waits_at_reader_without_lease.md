# A blocked read stayed at a reader without a lease

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** Idle `XTAIL` waits were forwarded to a reader whose link to the leader was then cut. They got new entries 17 to 20 s late, without an error.

**Cause.** A blocked read ended only at its deadline, at the replica's removal or on an overlapping entry. The client's node heard all members, so its router
saw no failure.

**Fix.** A blocked read returns its empty result as soon as its replica has no lease. The Redis server repeats it, and the router finds a lease holder.

**Test.** `TestLongBlockEndsWhenItsReplicaLosesItsLease` in `test/protocol`.

**Cost.** Reasoned: each wait is sent once more when its replica gives up a lease, also after a handoff.
