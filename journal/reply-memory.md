# A bound on replies that does not depend on timing

**Problem.** 500 connections that each pipeline 100 `GET`s of 1 MiB and read nothing took 2,556 MiB once, on a busy machine with 32 cores, where
1,100 were usual. The [first fix](resource-limits.md) counted a reply only once it was in a socket's backlog. Before that, the scheduler could suspend
all 500 goroutines at any of five points: after copying the record, after the read, in the queue of completions, and in two copies on the way to the socket.

| Option | Verdict |
| --- | --- |
| Reserve the largest possible reply before each read | 8 MiB each allows 64 forwarded reads in flight. |
| Send a size limit with each request, and repeat the read with a reservation | A second round trip for large values, and no help for writes. |
| Run all large reads on the workers | Simple, but each would wait for the event loop twice. |
| **A permit while a reply is built or copied, and a reservation in between** | Chosen |

| Stage | Bound |
| --- | --- |
| Reads on connections' goroutines | 64, of which 4 above 512 KiB. Others go to the workers. |
| Reads on workers | 4 above 512 KiB, for any number of workers |
| Results that wait for the event loop | 16 MiB for reads, and for the short apply job; one task for each long apply worker |
| From the callback on the loop to the socket | Reserved in that callback, or dropped there |
| Copies into a backlog | 8 above 64 KiB |

The size is now measured in the state machine. Counting bytes at the storage engine missed `SRANDMEMBER` with a negative count, and the scan cache.
Two more gaps: a request kept every value that it had read until its end, and each of a pipeline's 4,096 forwarded replies was exempt up to 16 KiB.

**That alone did not help the peak.** With 384 MiB of backlog, the collector saw 600 to 700 MB as live, since it counts all that is allocated while it marks,
and doubled that. The clients' buffers now count against the heap's growth.

Peak resident MiB of the largest of three nodes after 5 s, one run each, with `GOMAXPROCS=32` and three clusters on 4 cores:

| 500 connections pipeline | Before | Without the collector's change | With it |
| --- | --- | --- | --- |
| `GET` of 1 MiB | 1,067 | 1,091 | 701 |
| `MGET` of 7 MiB, 1 shard | 1,938 | 1,177 | 797 |
| The same, 40 shards | 2,365 | 1,935 | 1,163 |
| The same, forwarded | 2,999 | 1,957 | 1,195 |
| `EXISTS` of 60 values of 1 MiB | 5,949 | 1,169 | 1,170 |
| `SRANDMEMBER` of 7 MB | 5,364 | 1,930 | 1,098 |
| `XTAIL` of 7 MB | 2,131 | 1,945 | 1,086 |
| `XREAD BLOCK` of 7 MB | 2,820 | 2,277 | 1,962; 1,394 once it counted as a pipelined read |
| A block with `INCR` and that `MGET` | 1,676 | 1,725 | 1,745 |

The last row is bounded but highest: replies of writes may use the whole budget, and every replica builds them.
What remains outside the budget grows with the connections (fixed buffers and 16 KiB), the workers (one record each) and the peers (their send queues).
The garbage on top of it is bounded only by the collector's pacing.

## A regression, and the last runs

Allowing a busy node 2 GiB between collections brought the failure back: 12 of 15 runs of the `MGET` took 1,780 to 2,214 MiB, with under 500 MB live.
The first collection of the burst came long after the start and before the buffers had filled, so it looked like steady load. The growth now rises at most fourfold
per collection. A node that has been busy for longer can still hold up to 2 GiB of garbage, whatever its clients do.

At eea7bf3, with four or five clusters and 12 or 24 busy loops on 4 cores:

| Load | `GOMAXPROCS` | Runs within 1,536 MiB | Peak MiB |
| --- | --- | --- | --- |
| `GET` of 1 MiB | 32 | 20 of 20 | 676 to 983 |
| The same | 2 | 20 of 20 | 624 to 1,278 |
| `MGET` of 7 MiB, 15 local and 5 forwarded | 32 | 20 of 20 | 661 to 949 |
