# A move gave a damaged replica a second vote

Status: fixed

**Final fix.** A copy, a delta and a recovery's source must now match the shard's [record sum](../../record-sums.md), which also reveals a record that was written since or lost.
`TestDamageIsNotCopiedWhileTheIntactVoterIsDown`, `TestMoveCopiesNoDamage` and `TestRecoveryFindsDamageInARecordThatWasWrittenSince` cover that. [Another entry](wrong_apply_is_copied.md) has what a sum cannot show.
The rest of this entry describes the state before that.

**Found by** the developer of [replica checksums](../../replica-checksums.md) (a model), who recorded it as a limit.

**Symptom.** A value was damaged on one voter without a change of its length or index. A move copied it to a new voter. The next check then quarantined the intact replica,
and every node returned the damaged value.

**Cause.** A learner was promoted as soon as it had caught up. Nothing compared its records with those of a member other than its source.

**Fix.** Before each swap, the leader compares the learner with all members that answer, range by range. A majority of the voters must be among them, so each range is
compared with a replica that it was not copied from. A range without those answers is repeated for as long as it takes. A difference starts a full check, in which learners do not vote.
That check quarantines the outvoted members and rebuilds an outvoted learner from the majority, with an archive. The move then continues.

**Tests.** `TestMoveGivesDamageNoSecondVote` copies from each damaged voter in turn. Before the fix, `GET` returned the damaged value in all three cases.
`TestBusyShardIsComparedWholeBeforeAMove` covers several ranges under writes.

**Limits.** A learner serves reads before the comparison, as its source does. If a shard has only two voters and they differ, its repair now finds that, and the shard refuses requests
until `shard check --keep`. Damage that an earlier release has copied to a second voter still has a majority.

**Cost** (reasoned). Each swap reads the whole shard on every member, and waits one round trip to the farthest member per 32 MiB, plus the reading. That is about 6 minutes for 30 GB.
One leader compares at most 256 MiB/s. A leadership move or a repair that needs a new voter takes that much longer. Local reads start as early as before.

**Sweep.** The seeds 517300000 to 517319999 ran at c244a22, which has this fix and those for disk space. None showed a loss or a wrong answer. Six missed the 5 s bound:
517303255, 517304316, 517315199 and 517319323 with a delayed node, 517309215 with repeated pauses, and 517306440 while a restarted voter waited for a witness.
Only the last one was traced.

## Catch-up and recovery

**Symptom.** A voter that the log no longer reached copied a damaged record from one member. The next check quarantined the intact voter, and `shard check` overwrote it.
A recovery loaded its successor from a damaged replica, and deleted an intact one of the same index. Both were shown on real processes.

**Fix.** The batch that installs any copy also stores a mark, so the replica is *unverified*. It then counts in no majority against another member, unless that member's size
proves its damage or an earlier check has quarantined it. Without a majority, the shard refuses requests until `shard check --keep`.
The mark ends when the replica has equaled all voters, or in a promotion a majority of verified ones. An unverified voter queues a check [soon after its copy](unverified_voter_blocks_repair.md), or within a minute of all voters being up.
The mark names no source, because a copy can have several, which can be copies too.

Before its fence, a recovery compares its source with each replica that ends at the same entry. If they differ, the operator chooses one with `--archive`.

**Tests.** `TestCatchUpGivesDamageNoSecondVote`, `TestComparisonWithItsSourceVerifiesNoVoter`, `TestUnverifiedVoterVerifiesNoLearner`, `TestVoterIsVerifiedSoonAfterItsCatchUp`
and `TestRecoveryDoesNotChooseBetweenReplicasThatDiffer`.

**Cost** (reasoned). Each catch-up by copy is followed by one background check, at 8 MiB/s and a few shards per second. Until then, damage on either other voter can stop the shard
instead of one replica. A recovery first reads the whole shard on each equally new replica, one after another, and transfers only hashes.

## Repair and catalog recovery

**Found by** an independent check of the fix above (a model), on real processes.

**Symptom.** A voter copied damage while the intact one was down, and a repair replaced the intact one. The three voters then verified each other, and the returning node deleted the intact records.
A recovery of the catalog also compared no replicas.

**Cause.** Agreement of all voters counted as verification, even if the only independent voter had been replaced without a comparison.

**Fix.** If a promotion's comparison lacks a verified majority, the leader commits the voters that missed it to the shard's settings as *uncompared*, before the swap.
The message that removes a replica carries that list, and an uncompared replica archives its records. A voter whose node was added again asks for that message first.
After such a swap, only a majority of verified voters or `shard check --keep` verifies a replica. Refusing the swap instead would leave two voters for good after a real loss.
`--keep` with the replaced node is reported as incomplete, because that node has no replica.

A recovery of the catalog compares its sources like that of a shard, and changes nothing if two differ.

**Tests.** `TestVoterReplacedWithoutIndependentComparisonIsArchived`, `TestUncomparedVoterIsArchivedWhenItsNodeIsAddedAgain`, `TestVotersWithOneSourceAreVerifiedOnlyWithKeepNode`
and `TestCatalogRecoveryDoesNotChooseBetweenReplicasThatDiffer`.

**Cost** (reasoned). Such a repair takes one more log entry. It leaves an archive and its warning even if nothing was damaged, and that blocks the node's removal until it is deleted.
Until `--keep`, later damage on one voter can stop that shard instead of one replica.

**Regression.** A later check of this fix (a model) read that the list of uncompared voters survives `--keep`, and disabled the check after every later catch-up.
A node now skips that check only after one has ended as `unverified`, until its replica is verified. `TestCatchUpIsVerifiedAfterKeepNodeHasConfirmedTheVoters` fails without that.

## States at different indexes

**Symptom.** Nothing compared the archive of an uncompared voter with the voters: see [its own entry](repair_verifies_copied_damage.md).
A recovery whose source was newer than all other copies spread its damage, and deleted those copies.

**Cause.** A comparison needed two replicas at the same index.

**Fix.** Each record stores the index of its last write. Before its fence, a recovery merges the keys, indexes and value hashes of its source and of all other replicas and complete copies.
Two states have a common index: the lower last index if their last terms are equal, and otherwise the lower commit index. A record that neither has written after it must have one value.
Such a record may be absent only from a state with later entries, and the source must then have its tombstone, unless it has swept tombstones since or is a copy.
After a difference, the operator chooses the source with `--archive`.
Extra keys in a copy from before data format 4 are ignored, because it may hold deleted ones.

**Tests.** `TestRecoveryFindsDamageOfTheNewestReplica`, `TestRecoveryFindsARecordThatTheNewestReplicaHasLost` and `TestNewestReplicaCanBeSelectedOverADamagedOlderCopy` fail if older copies are not compared.
`TestRecoveryAcceptsConsistentOlderCopies` covers writes, deletions, expiry, restored shards and an uncommitted log. `TestComparisonContinuesAfterAnExportFails` covers a lost export.

**Cost** (reasoned). A recovery first reads all copies, in parallel, and transfers each key and about 12 bytes per record from each. With small values, that takes about as long as the load from the slowest of them.
A damaged older copy now needs the operator's choice too.

## A catch-up over an intact member

**Symptom.** A voter that lacked swept tombstones replaced all its records with those of a damaged one, and left no archive. This was found by reasoning, and shown on virtual time.

**Fix.** A full spool is compared with the replica before its installation. If a record has the same index and another value, the replica is archived.
If a voter is silent then, that archive is compared with the shard like that of an uncompared voter. For a learner, [a responsive majority usually suffices](damaged_learner_stops_intact_voters.md).

**Tests.** `TestCatchUpArchivesAnIntactReplicaBeforeOverwritingIt` fails without the fix. `TestCatchUpOfADamagedReplicaDoesNotStopIntactVoters` and `TestCatchUpWithoutDamageLeavesNoArchive` cover the other cases.

**Cost** (reasoned). Such a catch-up reads the spool and the replica once more. If the lagging replica is the damaged one and a voter is silent, the shard stops until `shard check --keep`.
No space is reserved for this archive. If it does not fit, it uses most of the disk's reserve, and the installation waits for space or for `shard delete-archive`.

## Archives without damage

**Symptom.** Under moves, kills and power losses, three nodes reported archives "of replicas that differed". An independent check of storage (a model) found this on real processes.

**Cause.** No check and no comparison of an archive found a difference. The archives were those of uncompared voters, in one shard that checks reported as `unverified`. The messages named only the other cause.

**Fix.** The log message, the warning and the alert name both causes. The archives stay until the operator deletes them.

## Still open

- Neither comparison finds damage in a record that a later entry has written, as `APPEND` does. The older state has no value to compare it with, and the entries between them may be truncated.
  A recovery then spreads the damage, and deletes the older copy. `TestRecoveryFindsDamageInARecordThatWasWrittenSince` shows this as an expected failure.
- Neither finds a lost record after a later sweep of tombstones, or compares states from before and after an accepted loss.
- Voters serve copied damage until the replaced intact voter returns. No node that answers has evidence of it until then.

The first two limits also apply to the comparison of a spool.
