# Replaced witnesses block returning node

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** Three regions of two nodes. tokyo-2 stops cleanly, and is lost and repaired. singapore-2 and mumbai-2 get new disks one at a time, gated by
`/readyz/stop` and `/readyz`. tokyo-2 starts again (warm boot).

**Cause.** `rollback/detector.go` `isExcluded` ignores replaced ids, and `advanceState` verifies a boot only against the stored witness sets.
`membership/maintenance.go` `planOwnChange` makes the node active without verification.

**Proposed fix, not checked.** If a quorum of the stored witnesses is replaced, take a new id. The replicas then become orphans, which is safe and needs no
operator.

**Test.** `test/knownbugs/testdata/replaced_witnesses_block_returning_node.py`, which is expected to fail. No fix has been attempted.
