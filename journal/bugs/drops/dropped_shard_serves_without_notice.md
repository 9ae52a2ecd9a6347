# A dropped shard served because its drop had no notice

Status: fixed

**Found by** a review of the fixes (a model), and reproduced in virtual time. The reproduction showed the second and the third cause.

**Symptom.** A drop freed its name and was interrupted before its notice. A write created the name again, and `node accept-loss` then discarded the drop's entry.
The old shard elected a leader and returned dropped values.

**Cause.**

1. A [recreated voter](dropped_shard_serves_with_recreated_voter.md) waited only for the notices, and did not compare the record.
2. If the accepted loss included the record, a stored voter read it before the reconciliation had corrected it.
3. When the reconciliation then replaced the record, it did not fence the shard in it, whose nodes had finished their own checks.

**Fix.** The check of a stored replica now also precedes each vote that would start a new term epoch, and the first campaign of a created replica. A node without a state asks the
candidate for the name. The check also asks the slot owners for a later shard of that name. Whoever replaces a record first retires the shard in it.

**Test.** `TestAcceptedLossRevivesNoShardWhoseDropLacksItsNotice` (three of four cases failed) and `TestRestoredRecordRetiresTheShardThatItReplaces`.

**Cost.** One query to each slot owner per affected shard. While a given-up node is absent, the first write of a new shard that lists it takes one more round trip: 1.0 s instead of 0.84 s in
`TestFirstWriteSucceedsWhileGivenUpVoterIsAbsent`.

A [later fix](unanswered_drop_check_revives_shard.md) covers a lost record while all nodes of the later shard are silent.
