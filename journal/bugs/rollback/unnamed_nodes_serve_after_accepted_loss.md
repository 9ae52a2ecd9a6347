# Unnamed nodes served writes whose loss was accepted
Status: partly fixed

**Found by** the project's own analysis ([term-epochs.md](../../term-epochs.md)).

**Symptom.** Lost entries had moved two voters to other nodes, which were silent too. After `node accept-loss` of the leader alone, they returned and served the lost writes as a second group.
Also, a returning node's replicas with lost writes were deleted without an archive.

**Cause.** A node gave up its id for a waiver only if the operator had named it, or if the issuer was still a voter in one of its configurations, which the lost entries had changed.
And nothing made a waiver arrive before the node's boot was verified.

**Fix.**

- Every node that has seen a write which the issuer lacks takes a new id, named or not, unless the issuer still waits for it.
- The reply to a check carries the waivers that the booting node lacks, as it does the fence sequence.
- Nodes that never heard the issuer also formed a second group. A boot that learns of a waiver now holds back each replica that a move has added, and asks the slot owners for a leader in a later
  term epoch. If that does not list the replica, the replica is deleted, or [archived](forked_replica_costs_node_id.md) if the two histories are certain to differ.
- That check [needs a conclusive answer](inconclusive_fork_check_starts_second_group.md), survives a restart, and also ends a second group after its partition.
- An orphan of an earlier term epoch than its shard's is archived when it is released. `sunkv backup --archive` reads it.

**Failed attempt.** At first the new id answered checks for the old one with the waived position, so the issuer gave up its own id, and the shard lost its quorum. That position is now discarded with the id.
A removed node also archived every shard after a loss was accepted without any rollback, and so never exited, as an independent check (a model) showed.
A node that keeps its id after the waivers now archives nothing (`TestRemovedNodeArchivesNothingIfNoWriteWasLost`).

**Rejected.** Refusing the command until all silent nodes are named would force the operator to give up nodes that will return, and has no other effect any more.

**Open.** A quorum that keeps running behind a partition gets no waiver, and cannot tell that partition from any other. Stopping it
[was tried](../recovery/unreachable_voters_outlive_recovery.md), and stops shards in ordinary partitions. Running nodes that never heard the issuer serve until their scan finds the other group, within 3 s of reaching it in the test.
The scan misses a group that has no replica on a current or earlier owner of its slot, nor on one of the last 16 issuers that answer.

**Tests.** `TestUnnamedNodesFormNoSecondGroup`, `TestNodesThatNeverHeardIssuerFormNoSecondGroup` and `TestOrphanWithLostWritesIsArchived`. `TestPartitionedNodesFormNoSecondGroup` shows the open part.

**Cost** (reasoned). Unnamed silent nodes that heard the lost writes rebuild their replicas, as named ones did. Archives take disk space until `shard delete-archive`.
The first boot after a missed waiver starts its moved replicas one round trip later for every 256 of them.

**A loss that the first rule caused.** In simulator seed 1900009017 at `3dcec1c`, an intact node that was down, and was not named, took a new id when it returned. It had seen writes that the issuer really
lacked, so the rule applied: the node cannot tell whether they changed its configurations. The simulator now permits that after a real rollback, and keeps all its checks unless a shard has thereby lost its quorum, whose writes must then be salvaged. The seed passes so at that commit.

But the trace showed that the new id then cleared the issuer's disk for the old one. For a shard that the restored disk lacked, the issuer and a lagging voter elected a leader without a write that the unnamed voter had.
The successor of an unnamed node now clears nothing, so such a shard waits for `shard recover`, which reads the orphan, or for `accept-loss` of that node. `TestWaiverForAnotherNodeLosesNoWriteOfUnnamedVoter` read the old value before. No release had this bug.

**Review** by an independent check (a model), from the code. The argument holds for a total partition, but did not cover a [partial one](accept_loss_gives_up_running_node.md). It found two more gaps:

- The scan asked only the slot's owners, so a group on other nodes stayed beside the old one for good. It now also asks the issuers of the waivers, at which such a group begins.
  `TestForkCheckFindsGroupOutsideSlotOwners` read the lost value before. Asking all members was rejected: 960 nodes with 6,000 moved replicas each would send 5.8 million queries each (calculated).
- An orphan's archive lacked the entries that it had not applied, which a power loss makes of its last acknowledged writes, and a diverged learner was removed without an archive.
  The orphan's log is now replayed first, as in a salvage, and written in the same batch as the archive's record. A learner is archived if it is removed while a leader of a later term epoch has not matched it.
  `TestArchiveOfOrphanHasItsUnappliedEntries` and `TestDivergedLearnerIsArchived` failed before, and `TestMatchedLearnerIsRemovedWithoutArchive` checks the other case.
  Each such learner's archive takes disk space, and blocks its node's removal, until `shard delete-archive`. A learner whose last committed entry the leader's log no longer has cannot be compared, and copies the new history without an archive.
