# Which limiters a write needs

**Problem.** Each failed flood had added a limiter before Raft, and none was ever removed. This entry replaces the list in
[overload.md](overload.md), and the hold and the deferred input of [write-cost.md](write-cost.md).

A temporary build could switch each one off. It ran the floods in virtual time, and the two uncapped floods of `TestOverload -bounds` for 12 s on one
8-core virtual machine, once each. Every run of `TestOverload` passed, so the table shows what differed in the flood of small writes.

| Switched off | Pipelines without an error | Failed requests to other shards | Virtual time | Verdict |
| --- | --- | --- | --- | --- |
| Nothing | 3,993 | 0 | | |
| The hold, also in all later rows | 4,183 | 15 | passes | removed |
| Permits for large input | 2,219 | 7 | | kept |
| Admission in the frontend | 789 | 263 | | kept |
| The inbox's backlog mode, the router's limits, and the leader's limits on queued bytes | 5,988 | 0 | Without the router's limits, 2 GB are pending. | the router's kept, the others removed |
| Those, and the permits | 3,049 | 0 | | |
| Those, and the 1,024 requests per iteration | 6,282, but 338 with an unknown outcome | 0 | | kept: it refuses nothing |
| Those, and the check for a full link | 5,644 | 0 | a backlog of 18 s | kept |
| The window from `link_mbit_s` | | | A quiet shard's writes fail. | kept |
| The window that follows delay | | | passed | kept |

The last row showed a weak test: without that window 349 writes succeeded instead of 2,250, and 2,802 had an unknown outcome instead of 195. The test now checks both.

Three stages remain, one for each resource: admission with its permits for the processor, the router's bounds for memory and the outgoing link, and the
leader's window for replication. The tests would pass without the first, but at a fifth of the goodput. The result (65d8dee) passed all six floods.

## The hold and the deferred input

The deferred input never had a measurable gain, and existed for software prefetching. It was removed in cfa3a42, and not measured alone.

The hold did pay on one benchmark. `peers -works SET-16 -duration 10s`, CPU µs per write, three alternating rounds on that machine:

| Version | Runs |
| --- | --- |
| etcd | 140, 151, 148 |
| 0cdcc34 | 66, 61, 64 |
| Without prefetching and deferred input, with format 3 | 69, 80, 69 |
| The same with only the hold of 10 ms | 92, 96, 88 |
| The same without any hold | 88, 93, 74 |

**So removing it costs about a quarter, and leaves 1.7 times etcd's work per core where the target is 2.** I removed it anyway. Its gain comes from merging two groups of
clients that await their replies, on a saturated node without network delay, for up to 50 ms per write. At 500 writes a second it never starts.
A fixed hold would cap 100 such clients at a few thousand writes a second, by calculation. A profile without the hold was flat: no single function offered the difference.
The last commit with the hold is de047ab.

## Turns at the node's window

Shards polled a full window every 25 ms, so a shard whose write had just ended always took the freed capacity first. With 40 shards that each repeat
one write of 8 KiB at a window for 16, 16 shards completed 68 writes each in 5 s, and 24 none. One write of 256 KiB could also exclude all small ones.

One queue for all would put a quiet shard behind every busy one. Waking only the first waiter would admit one shard per flush. So quiet and busy shards
each have a queue and their own share, and a release reserves capacity for as many waiters as fit. A turn covers up to 64 KiB, and at least one write.
