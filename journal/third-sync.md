# The third sync of a write, and SET without the hold

**Problem.** In separate runs of scenarios, single-region writes took 6.4 to 10 ms over their round trip, against 4.4 to 5.3 ms at 0cdcc34.
At saturation, SET had fallen below twice etcd's work per core. **A write is still 0.6 to 0.9 ms slower than at 0cdcc34, and SET reaches 1.9 times.**

## Latency

One binary and seed gave 8.3 and 13.4 ms on one machine, twelve minutes apart. So each comparison ran two clusters at once, on one 8-core virtual
machine with one disk and `GOMAXPROCS=3`. The scenario was `small`, with half its data and days of 60 s. No single write was traced.

| First and second version | Mean ms over the round trip, one pair each | Write ratio of those pairs |
| --- | --- | --- |
| 0cdcc34 and 60cc0fe | 7.0 to 8.3 | 1.181 to 1.205 |
| 60cc0fe, and with zero-filled pages | 9.0 to 8.3; 10.0 to 9.6; 13.4 to 13.1; 29.4 to 25.6 | 1.200 to 1.191; 1.231 to 1.224; 1.275 to 1.271; 1.497 to 1.444 |
| 0cdcc34, and zero-filled pages | 6.3 to 6.9; 6.8 to 7.7 | 1.160 to 1.175; 1.167 to 1.188 |
| Zero-filled pages, and also no sync for an acknowledgment (unsafe) | 12.4 to 11.9 | 1.244 to 1.236 |
| 0cdcc34, and that unsafe version | 22.7 to 21.2 | 1.389 to 1.382 |

The difference is about one sync, at all percentiles. A write waits for three in series: the leader's entry, the follower's entry, and the leader's
[record of the follower's sequence](rollback-without-timeouts.md). Reading the path of a shard without readers showed no timer.

| Option | Verdict |
| --- | --- |
| Count the acknowledgment before its sync | A crash of the leader and a rollback of the follower lose the write. |
| Send the entry during the first sync, with the sequence that it will have | A power loss during that sync looks like a rollback. |
| Apply during the third sync | At most [0.2 ms](write-ratio.md), and applied records would no longer be committed. Not built. |
| **Make each sync cheaper** | Chosen (76d9990) |

The first write to a preallocated page changes the file's extents, so its sync writes metadata too. Mean µs for 1,000 synced bytes, from a script on ext4, one run each:

| File | 1 process | 12 processes |
| --- | --- | --- |
| Preallocated | 452 | 766 |
| Zero-filled, page by page | 318 | 383 |
| Preallocated, `O_DIRECT` and `O_DSYNC` | 327 | 396 |

An [earlier trial](write-ahead-log.md) saw no gain, probably because it took the median, and only every eighth sync began a page. The log now writes 128 KiB
of zeros ahead, but only after eight consecutive syncs of at most 8 KiB, so that a bulk load does not write its log twice. I expected 1.1 ms from the script, and got 0.3 to 0.7.
CPU time at the production rate went from 212 and 206 to 208 and 200 µs per request, which is not resolved.

## SET at saturation

A saturated server uses 1.3 of its 2 cores, and its loop about half of one. Batching only while the loop has a backlog would therefore rarely start. In a profile, the
loop took 44%, memtable inserts 13%, and the log's writes and syncs 14%. The benchmark's shards are too small for a change index.

"In turns" means that all versions ran at once, and got the load for 0.9 s each. Other figures are alternating runs, with a semicolon between series. Nothing was kept.

| Change | CPU µs per SET, before and after | Verdict |
| --- | --- | --- |
| A node proposes nothing while 8 KB are in flight, and then all writes sorted by shard | in turns 92 to 88; 154, 122 to 141, 116; 91, 87 to 96, 74 | Lower throughput, and it would add a round trip between regions. |
| `O_DIRECT` for the log | in turns 92 to 85; 154, 122 to 122, 111; 91, 87 to 67, 65; 79, 67, 71 to 74, 76, 74 | The best candidate, but not reproduced in the last series. The loop would read a lagging follower's entries from the disk. |
| Segments without live entries leave the page cache (cf1578b) | medians 141 to 138; 91 to 92; 74 to 75 | No gain. I had guessed that direct writes gain by taking no new pages. |
| Huge pages for the heap | in turns 81 to 84 | No gain |
| No pauses for reads | in turns 81 to 87 | No gain |
| No sync for an acknowledgment, as a bound | in turns 81 to 82; 154, 122 to 127, 103; 91, 87 to 85, 77 | Unsafe |

## Result

`benchmarks/peers -duration 5s`, three alternating runs on an idle machine with 32 AMD EPYC cores, 2 for each server. CPU µs per request, over all replicas:

| Load | 0cdcc34 | 8edaaa7 | etcd | etcd / 8edaaa7, of medians |
| --- | --- | --- | --- | --- |
| GET | 19.8, 19.7, 18.2 | 17.5, 18.6, 18.9 | 113, 121, 143 | 6.5 |
| GET-16 | 2.68, 2.73, 2.68 | 2.71, 2.87, 2.82 | 61, 58, 76 | 22 |
| SET-16 | 67, 55, 53 | 65, 64, 63 | 123, 115, 141 | **1.92** |
| production | 239, 246, 225 | 182, 184, 205 | 435, 429, 430 | 2.3 |
| The leader's cores in that load | 0.79, 0.78, 0.70 | **0.63, 0.64, 0.72** | 1.33, 1.29, 1.29 | |
