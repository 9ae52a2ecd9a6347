# A damaged voter verified a learner against two quarantined voters

Status: fixed

**Found by** an independent review (a model) of [an earlier fix](move_beside_damaged_voter_stops_shard.md), and reproduced in virtual time.

**Symptom.** Two voters were quarantined. The third had applied an entry wrongly, and had lost a record. A learner with its record sum became verified, and a check then copied the wrong value to all replicas instead of stopping the shard.

**Cause.** One verified voter suffices beside quarantined ones, because a repair would trust it too. But a repair scans it first, and the promotion compared only record sums.

**Fix.** If only a minority confirms a learner, and another voter has another record sum, the promotion runs a check.

**Cost** (reasoned). Such a move waits for a scan of the shard.

**Test.** `TestDamagedSoleVoterVerifiesNoLearnerAgainstOtherRecordSums` failed before the fix.
