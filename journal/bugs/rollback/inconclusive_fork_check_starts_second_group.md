# An inconclusive fork check started a second group

Status: fixed

**Found by** a review of the code (a model), and reproduced in virtual time.

**Symptom.** Two voters that [lost entries had added](unnamed_nodes_serve_after_accepted_loss.md) returned, and served a write whose loss had been accepted.

**Cause.** Their check passed unless a lease holder contradicted it. So it passed if the queries timed out, the other voters were known to be silent, or the shard had no leader.
A restart skipped it, since only memory recorded the missed waiver. A node that got the waiver while running never checked, so its group outlived the partition.

**Fix.**

- Any replica that has applied an entry of the later term epoch decides, with or without a lease. A new leader that has not yet applied one decides nothing.
- Unless a lease holder lists the replica, it waits while slot owners of two regions have not answered, or a configuration without it may have a later leader.
  Silent nodes of one region cannot be a quorum. `status` reports the wait as `fork_check_waiting`.
- Every node scans its moved replicas after each waiver, until no other quorum can exist. It archives or removes a replica of a lost history, and keeps its node id.
- The disk records the last complete scan, and a boot without it holds the replicas back.

**Tests.** All four cases of `TestInconclusiveForkCheckStartsNoSecondGroup`, and `TestSecondGroupEndsAfterItsPartition`, read the lost value before.
`TestForkCheckSkipsOneSilentRegion` and `TestForkCheckReportsSilentOwnersUntilTheirLossIsAccepted` bound the wait.

**Rejected by reasoning.** A new id for a running node would cost its other shards a second voter. Waiting for every silent owner would let one failure stop shards that have a quorum.

**Cost.** After a waiver, one query per region for each moved replica. Two voters that have missed a waiver elect no leader while owners of two other regions are silent, until one returns or is given up.
That also holds after later restarts while those owners stay silent. One more key per node, and one more field in a query's reply.
