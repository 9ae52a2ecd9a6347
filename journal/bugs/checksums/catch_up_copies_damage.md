# A catch-up gave a damaged replica a second vote

Status: fixed

**Found by** the developer of the [comparison before a promotion](move_gives_damaged_replica_second_vote.md) (a model), on real processes.

**Symptom.** A voter that the log no longer reached copied a damaged record, and the next check quarantined the intact voter.

**Cause.** A copy and its source counted as two independent votes.

**Fix.** An installed copy is unverified until a comparison. [Catch-up and recovery](move_gives_damaged_replica_second_vote.md#catch-up-and-recovery) has the design and its cost, and that entry lists the cases that remain open.

**Test.** `TestCatchUpGivesDamageNoSecondVote`.
