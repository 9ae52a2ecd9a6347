# What a new cache fetches first

## Problem

A region without a copy read remotely until it had the whole shard: 98% of the reads of the unannounced teams in the workload `surprise` were slow, while copies moved 1,301 MB. A cache that fills only
on demand still makes the first read of every key remote.

## Design

The state machine names *parts* with an estimated size and share of the reads, and reading one reveals more. The receiver holds the queue. The source is thus stateless and can fail, and the receiver
first runs each part on its own cache, so that it fetches nothing twice. A plan that the source computes and pushes would have neither property, and was not built.

Keys and hash fields are stored in the order of their hashes. The first reply is therefore a sample, from which the size of the rest follows. The rest is split into ranges that are fetched at once, or never if they are too large.

## Each rule by itself

`go test ./internal/replication/prefill -run xxx -bench Arrival -benchtime 1x` replays an arrival with the real state machine and link budget, in virtual time. The shard has 300 MB, the link 10 Mbit/s and 250 ms, and
the region reads 10 times a second. The workloads are synthetic. Each cell has the percentage of misses in the first 10 s, the rest of the first minute, and the next 9 minutes, and then the fetched MB. It is the mean of 3 seeds.
The first figure rests on 300 reads, so differences of under 10 points in it are noise.

| rule | chat | 500,000 strings and 16 streams | 1 million small keys | large hashes and sorted sets | documents of 5 to 100 KB |
| --- | --- | --- | --- | --- | --- |
| On demand only | 38, 3.5, 1.6; 0 | 82, 64, 48; 0 | 86, 60, 12; 0 | 90, 68, 50; 0 | 75, 54, 31; 0 |
| Neighbors of a miss | 38, 4.5, 1.0; 4 | 82, 66, 48; 2 | 98, 42, 15; 2 | 79, 65, 50; 2 | 81, 55, 32; 0 |
| Shape | 12, 1.2, 0.5; 7 | 83, 63, 44; 21 | 86, 63, 13; 10 | 76, 65, 40; 20 | 76, 54, 30; 2 |
| Newest changed keys | 32, 3.2, 0.9; 5 | 68, 50, 42; 4 | 76, 30, 4.5; 3 | 70, 53, 44; 3 | 54, 35, 23; 1 |
| Recently read keys | 13, 1.8, 1.0; 2 | 48, 37, 38; 5 | 40, 5.5, 0.4; 2 | 56, 47, 40; 15 | 48, 27, 20; 4 |
| All but the read keys | 11, 1.3, 0.5; 8 | 64, 49, 40; 20 | 78, 30, 4.9; 3 | 70, 53, 36; 21 | 60, 36, 23; 1 |
| All but the changed keys | 11, 0.9, 0.5; 8 | 55, 41, 37; 20 | 27, 2.0, 0.9; 2 | 61, 47, 35; 20 | 44, 27, 20; 3 |
| **All, as chosen** | 12, 0.9, 0.5; 8 | 52, 37, 35; 20 | 33, 0.1, 0.5; 4 | 60, 45, 34; 22 | 48, 28, 18; 2 |

Recent reads are the best single rule, although the design proposed to track none. The shape halves the lasting misses of chat, and needs no history. Changed keys add little to recent reads, but they replace them when
the node that served the reads has failed, so they stay, at a quarter of the weight. All rules share one queue. In the first 10 s, no workload fetches more than 2 MB.

At 3,000 MB, on one seed:

| rule | chat | strings | hashes and sorted sets | documents |
| --- | --- | --- | --- | --- |
| On demand only | 43, 4.9, 1.5; 0 | 80, 69, 55; 0 | 88, 73, 57; 0 | 90, 62, 47; 0 |
| All | 11, 0.8, 0.3; 9 | 52, 45, 41; 10 | 56, 49, 48; 7 | 65, 43, 33; 2 |

No cache helps the long tail of Zipf's law. Such a shard needs its copy. The source scans at most 1.3 times what it sends, except for documents, where it passed 180 to 240 MB in 10 minutes to find the small values among the large.

## Real processes

Six regions ran on 4 cores of a busy machine, with default settings and a fresh seed each time. No run had a wrong answer. The figures without caches are from earlier runs, not alternating ones.

| workload and metric | without caches | with them | target |
| --- | --- | --- | --- |
| `surprise`, slow reads of the unannounced teams | 98% | 4.6%, 4.6%, 2.7% | 8% |
| Their remote reads after the first minute | 95% | 0.15%, 0.15%, 0.22% | 1% |
| Bytes between regions | over 1,301 MB | 41, 42, 40 MB | |
| `machine-failure`, remote reads in the first 10 s | 50% | 12.5%, and 8.1% with every cache admitted | 15% |
| The same until the node returns | 32%, 42% | 0.03%, and 0.08% | 1% |

In `surprise`, over nine tenths of the remote reads are in an arrival's first 5 s, and the rest are pages far back in a channel. Waits for a write in flight make up 1.1 to 3.6 points of the slow reads.
In `machine-failure`, nearly all remote reads are in the first 5 s, which include the elections.

Two other runs preceded the next section's changes. One shard of 3,000 MB on 10 Mbit/s had 8.2% slow reads, of which 2.9 points were remote, and 7 MB of traffic. With 100 users arriving within 2 s, beside a team of 300,
10.4% of the reads were slow and 6.4% remote, almost all in the first 5 s. After them, the shard of 3,000 MB had 2.3% slow reads on another seed, and no remote read after the first minute. The other workload was not repeated.

## The first second

With the planner's admission, an arrival's first seconds had 235 remote reads instead of the 82 with every cache admitted. The first request for a cache reports 1 or 2 reads, which counted as spread over 15 s, and earned no lease.

| change | gain by itself |
| --- | --- |
| Repeat a refused request as soon as the reads have doubled | At 20 reads a second in virtual time, the cache opens after 650 ms instead of 910. It gained nothing in `surprise`, where the second request was refused too. |
| Rate a new session's reads over its age, from 1 s | 109 remote reads instead of 257, in one run of the first 10 s of `surprise` |

## Wrong guesses

- **Full requests.** Naming three times as many parts as fit kept replies full, but on an idle link each part that did not fit cost a round trip. Requests now get fuller as the link does.
- **Large values by their rank alone.** A listed key was fetched as if it had 400 bytes. For documents that gave 14% misses instead of 18%, but for 27 MB instead of 2, and the source scanned 517 MB. A large value is now queued again with its size, and omitted values count toward the cost.
- **The link as the only limit.** 2,000 caches with one source at 250 ms needed 86 s for their newest pages, because 64 small requests filled that source's window. Counting that window as load gave 63 s, for 1.9 GB. More needs several
  connections per source, or several sources, which a large region has.

Returning a request's unused budget was rejected by calculation: it would be spent a round trip later, on top of the full rate.
