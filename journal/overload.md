# Overload

All figures are from `TestOverload` in `test/faults`: six nodes, the emulator and the load on one 8-core virtual machine,
12 s of flood from tokyo and frankfurt, beside 200 requests a second to 24 other shards. Each is one run unless it says otherwise.

## Links

**Problem.** Each layer had a limit on memory, and passed its own tests. But all shards share one first-in, first-out queue to
each peer, and the limits were far above what a link carries within a deadline. On links of 20 Mbit/s:

| Flood | Failed requests to other shards | Writes resume after | Peak memory |
| --- | --- | --- | --- |
| One shard, 100 B writes | 85 | 0.3 s | 251 MiB |
| One shard, 64 KiB writes | 343 | 7.2 s | 352 MiB |
| One shard, 16 KiB remote reads | 109 | 0.3 s | 271 MiB |
| 128 shards, 64 KiB writes | 675 | **149 s** | 1,818 MiB |

The last row had a second cause: a proposal that timed out left the accounting, but its entry stayed in the log.

| Option for writes | Verdict |
| --- | --- |
| Lower Raft's limit of bytes in flight | It is fixed when a replica is created, and knows nothing of other shards. |
| A fair queue per shard in the transport | Batches mix shards. The log would still take more than can be replicated. |
| Refuse above a window | Every refusal makes the router resend all later writes of the shard, across the full link. |
| **Hold writes at the leader, outside the log** | Chosen. A held write costs no link bytes, and can still be refused for certain. |

What each step gained:

| Step | Effect |
| --- | --- |
| A window per shard | One shard, small writes: 85 failures to 0. 128 shards: still 140 s. |
| A window per node; a busy shard waits for its timed-out entries | 128 shards: 0.3 s, 520 MiB. In virtual time the backlog still grew to 3 s. |
| A write's timeout restarts when it enters the log | That backlog stays flat. Writes that had waited almost 3 s had left the window at once. |
| Two windows per node, not three | Slowest quiet request in virtual time: 1,018 ms to 488 ms. |
| A limit that follows the delay of writes | Without `link_mbit_s`, in virtual time, 5 s after the flood: from a backlog of 3 s and failing writes to under 1 s. |

Reads took four attempts. A second queue for quiet shards alone changed nothing (108 failures): the window charged each read
the average reply, which the hot shard set. An estimate per shard, equal bytes for the two queues, and refusing large results
when their size is known left 2 or 3. Leaving hot shards out of the first estimate left 4, 1 and 0. The last cause was
probably the threshold of four waiting reads, which a popular quiet shard reaches during the first burst. With 32 KiB instead, four
runs had none.

**Not solved: goodput.** Under a lasting flood the oldest write goes first and is near its deadline, so much of a link carries
writes whose clients get `UNKNOWN`. In virtual time, 6% of a fivefold flood succeeded where 20% could.

## Processor and disk

With uncapped links, the flood saturates the machine, which all six nodes share.

| Version | 2,048 connections of 256 small writes | 1,024 connections of 16 writes of 64 KiB |
| --- | --- | --- |
| First | 8, 25 and 5 expired promises | 53 expired promises, 2,498 MiB |
| At most 1,024 new requests per iteration of the loop | 0 | 45; 2,091 MiB |
| The limit that follows delay | 0 | 13; 2,023 MiB |
| A forwarder queues at most 12 MiB per peer | 0 and 0 | 0 and 1; 1,872 and 1,550 MiB |

**Not solved:** in these two floods the slowest reply reaches its client after 3.3 to 5.0 s, and the test allows 3 s, so they fail
with `-bounds`. So does the one expired promise, whose cause was not examined. The client's time includes its own wait for a core and the wait in the socket before the node reads the command.
How much of the excess is the node's was not measured.

Wrong guesses: a lock in the development clock, and a convoy on the inbox's mutex. An execution trace showed the loop blocked
for 0.16 s of 5 s. It was simply given up to 131,072 requests per iteration, with heartbeats behind them.

### Limiting the busy connections

Go runs goroutines in turn, so the loop, the heartbeat readers and the log writer each wait behind up to 2,048 runnable
connections. Now at most a quarter of the processors work through large input at once; small requests and local reads need no
permit. Two virtual machines, old and new alternating:

| | Before (3 runs) | With permits (4 runs) |
| --- | --- | --- |
| Small writes: slowest reply | 4.7 to 5.2 s | 3.0 to 3.8 s |
| Small writes: expired promises | 10, 0, 15 | 4, 0, 0, 0 |
| Large writes: slowest reply (2 runs before) | 5.4 and 6.9 s | 3.6 to 5.6 s |
| Large writes: expired promises (2 runs before) | 24, 29 | 20, 4, 13, 2 |

The first "before" run was on a third machine. It helps, and **both floods still fail**. The earlier counts of 0 and 1 expired
promises did not repeat on these machines. The log of one run shows log writes of 630 to 830 ms, above the 600 ms after which a node
gives up its leases. Not tried: the load on another machine, to separate the client's wait from the node's, and telling a
slow disk from a stalled one by its progress.
