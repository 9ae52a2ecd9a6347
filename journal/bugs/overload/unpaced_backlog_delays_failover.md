# A backlog fills a link of unknown capacity, and delays a failover

Status: open

**Found by** `BenchmarkFlowControl` (written by a model), in virtual time.

**Symptom.** A leader fails just after a voter has returned that lacks entries which need 3 s of its link. Without `link_mbit_s`, writes resume after 8.5 s, or 11 s before [resync rounds overlapped](../replication/returned_voter_resync_blocks_writes.md). With it, they resume after 6 s.

**Cause.** The [pacer](new_learner_backlog_floods_link.md) needs a configured capacity. Without one, the new leader sends the whole backlog at once, and heartbeats wait for 2.8 s behind it.

**Failed attempt.** [Sending each backlog in rounds](../../flow-control.md#the-merges) cut that queue to 154 ms, but the outage only from 11.7 to 11.0 s, because rounds leave most of the link idle.

**Second failed attempt.** Without `link_mbit_s`, the pacer assumed 10 Mbit/s for a backlog above 1 MiB that commits wait for, and doubled that until an echo was late. These are failovers in virtual time, with one seed each:

| Link | Missed writes | Outage without the attempt | With it | Longest queue without and with it |
| --- | --- | --- | --- | --- |
| 10 Mbit/s | 3.7 MB | 8.5 s | 5.7 s | 2.8 s, 0.6 s |
| 100 Mbit/s | 30 MB | 7.6 s | 6.4 s | 2.4 s, 0.2 s |
| 100 Mbit/s | 7 MB | 2.8 s | 3.9 s | 0.5 s, 0 |
| Uncapped | 7 MB | 2.4 s | 4.0 s | 0, 0 |
| Uncapped, with a round trip of 250 ms | 30 MB | 2.8 s | 5.3 s | 0, 0 |

It passes the test below, but brings no failover within 5 s, and takes one on a fast link beyond that. Assuming 20 Mbit/s still left 5.2 s in the first case, with a queue of 1.8 s.

**Test.** `TestBacklogDoesNotFillALinkOfUnknownCapacity` is expected to fail.

**Workaround.** Set `link_mbit_s`.
