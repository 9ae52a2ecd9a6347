# A backlog fills a link of unknown capacity, and delays a failover

Status: open

**Found by** `BenchmarkFlowControl` (written by a model), in virtual time.

**Symptom.** A leader fails just after a voter has returned that lacks entries which need 3 s of its link. Without `link_mbit_s`, writes resume after 8.5 s, or 11 s before [resync rounds overlapped](../replication/returned_voter_resync_blocks_writes.md). With it, they resume after 6 s.

**Cause.** The [pacer](new_learner_backlog_floods_link.md) needs a configured capacity. Without one, the new leader sends the whole backlog at once, and heartbeats wait for 2.8 s behind it.

**Failed attempt.** [Sending each backlog in rounds](../../flow-control.md#the-merges) cut that queue to 154 ms, but the outage only from 11.7 to 11.0 s, because rounds leave most of the link idle.

**Test.** `TestBacklogDoesNotFillALinkOfUnknownCapacity` is expected to fail.

**Workaround.** Set `link_mbit_s`.
