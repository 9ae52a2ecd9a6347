# Cluster time and the retention of tokens

## Problem

Cluster time was the median of any three regions heard in the last 2 s. With two of six wall clocks 2 hours ahead, a leader that lost
three links for 3 s adopted their time. It deleted a key an hour early, forgot a `ONCE` token, and left the shard's time 2 hours ahead.
Reading the code showed four more faults of this kind:

- A node that had just started stamped entries with its own wall clock, or with the earlier of two.
- "Earlier is safe" was a wrong guess. `SET EX 3600` under a clock that is 2 hours late stores an expiry that has already passed.
- A region's sample was that of its last heartbeat, so one wrong node spoke for its region.
- Samples came in heartbeats, whose age the receiver does not know. After a pause, all of them are late together.

## The rule

Cluster time advances with the monotonic clock. It moves forward to t only if a majority of all regions reads t or more, and backward
likewise. A region reads t or more if [most of all its nodes](bugs/clocks/few_wrong_nodes_move_cluster_time.md) do. Samples come in responses, and expire 2 s after the heartbeat was sent.

| Option | Verdict |
| --- | --- |
| The median, once a majority is heard | Wrong: two late clocks are the lower median of four of six. |
| The median of all regions, or no correction | Safe, but one lost region would stop all correction of drift. |
| Clamp the running clock to what a majority supports | Chosen. Half of an even number of regions does not move it either. |

A starting node has no running clock to clamp. It takes cluster time from any peer that has it. If none has, it needs a majority within 2 s of
each other ([the median of 5 of 6 was wrong](bugs/clocks/cold_start_adopts_time_of_half_the_regions.md)). Until then it stamps entries with 0.

| Without cluster time | Verdict |
| --- | --- |
| Refuse all writes | Two of six regions would not serve after a cold start, although their shards have quorums. |
| Use the shard's last timestamp | A relative expiry would be early by the shard's idle time, and `MINID` would trim a new entry early. |
| Refuse only requests that store the current time | Chosen. A block is checked before its first command, and its token is not stored. Expiry is late meanwhile. |

## Delayed responses

On a busy machine, the black-box test once saw two keys expire at least 1.4 s early and one 1.3 s late, with all wall clocks right. Two nodes had just restarted
with exchanged addresses, so their peers probably queued responses until they could connect. A sample assumed that its response took half of the base round trip, and
was accepted for 2 s, so such a node adopted a time up to 2 s in the past. In virtual time, a delay in one direction reproduces that.

| Option | Verdict |
| --- | --- |
| Discard samples with a long round trip | A restarted node behind a congested link would hold leases without cluster time, and expire nothing. |
| The middle of the sample's own round trip | The error is still up to 1 s. |
| Treat a sample as an interval, and move only into it | Chosen. A delay moves a right clock by at most 150 ms. A wrong one starts at the interval's middle, up to 1 s off, until faster samples arrive. |

## Tokens

Each entry carries the leader's monotonic time since its previous entry, and the shard sums them. A token's timer still fires by cluster time, but
holds a deadline in that sum, and is set again if that has not passed. The lifetime is 10.5 minutes, for clocks that run 5% fast. The time between a leader's last
entry and the next election is not counted, which only prolongs a token. It costs 2 to 4 bytes per batch of entries, and up to 6 per token.

A horizon in the leader's memory (the lowest cluster time of the last 10 minutes) needs no stored state, but assumes that the previous leader had the same
cluster time. A cluster-wide elapsed clock would jump when partitions merge. Neither was built.

## Other users of time

| User | Effect of a wrong time |
| --- | --- |
| Eviction of write sessions | None on answers: `Write.BaseIndex` reveals an eviction. |
| Tombstone horizon | An early horizon turns a copy of the changes into a full copy. It is an index, and is stored before the sweep. |
| Age of retained copies | Checked only with agreed time. |
| `WATCH` of a missing key | An early expiry aborts `EXEC`. |
| Leases, repair timeouts | They use monotonic time. |
| Forecasts, placement | Speed only |

## Entries from before an upgrade

A replica may have applied an entry with the old code that another applies with the new. New payloads therefore have the header bit `payloadRevised`, and those
without it keep their old effects. `testdata/format.txt` pins them. The same bit guards the fix of `MAXLEN ~` with a `LIMIT` below 100, which was
rounded down to 0.
