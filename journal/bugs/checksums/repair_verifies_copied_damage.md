# A repair made copied damage the trusted state

Status: fixed

**Final fix.** The lagging voter now rejects records that do not match the [record sum](../../record-sums.md), and their source stops serving. The shard waits for the intact voter.
`TestDamageIsNotCopiedWhileTheIntactVoterIsDown` covers that.
The rest of this entry describes the state before that.

- **Found by** an independent check of the fix for ["A move gave a damaged replica a second vote"](move_gives_damaged_replica_second_vote.md) (a model), on real processes.
- **Symptom.** A voter caught up from a silently damaged one while the intact voter was down, and a repair replaced the intact one. After its return, `shard check` reported `equal`,
  and all five nodes returned the damaged value.
- **Cause.** Three voters with one source counted as independent, and the replaced voter's records were deleted without a comparison.
- **Failed attempt.** The first fix only archived those records. Nothing read the archive, so the symptom stayed.
- **Fix.** Until `--keep` confirms such voters, a check reports `unverified`. Within a minute of archiving, and after each restart, the archive's node starts to fetch the keys and value hashes of the leader's records
  that no entry after the archive's index has written. The archive must have each with that value, and the leader a record or a tombstone for each archived key, unless it has swept tombstones since.
  Otherwise the leader stores the archive's id in the shard's settings and quarantines all members.
  Checks then report `different` with that id, and only `--keep` ends the quarantine. The settings list the reported archives, so each stops the shard once.
- **Tests.** `TestVoterReplacedWithoutIndependentComparisonIsArchived`, `TestConflictingArchiveStopsTheShardUntilKeepNode` and both `TestArchiveConflictsWith…` tests fail without the comparison.
  `TestConsistentArchiveInterruptsNoWrite` runs it after writes, deletions and expiry, and fails if changed records are compared too.
- **Still open.** The damaged value is served until the intact voter has returned and been compared. [R5](move_gives_damaged_replica_second_vote.md#still-open) lists the damage that no comparison finds.
- **Cost** (reasoned). The leader reads the shard at up to 8 MiB/s per archive, and sends about 128 KiB per round trip. A damaged archive stops an intact shard too, because neither side has an independent majority.
  `--keep` cannot select an archive: its values come back through `backup --archive` and a restore.
