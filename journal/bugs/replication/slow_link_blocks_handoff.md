# No handoff crossed a slow link

Status: fixed

**Found by** an independent check of slow nodes and links (a model).

**Symptom.** With a round trip of 0.8 s between the leader and its planned successor, a pin never took effect, and a graceful stop ended in a failover.

**Cause.** The fix for [delayed readers](delayed_reader_blocks_writes.md) denied the target the read grant that the handoff waited for. An idle shard also
held back its heartbeats to the target, because the link looked congested.

**Fix.** The leadership moves through the third voter if that reaches both in time, because writes miss their deadline in a direct handoff.
Otherwise a slow target takes over without a read lease, and a handoff ignores congestion. Beyond a round trip of 1.25 s the transfer would time out, so none
starts, and a leader that must leave chooses another voter.

**Test.** `TestHandoffCrossesASlowLink` and `TestStoppingLeaderAvoidsAVoterBehindASlowLink` in `internal/placement/controller`.

**Cost.** Reasoned: reads at such a target wait for its first vote grant.
