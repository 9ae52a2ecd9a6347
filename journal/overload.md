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

**Goodput** stayed low: under a lasting flood the oldest write went first and was near its deadline, so much of a link carried
writes whose clients got `UNKNOWN`. [Shedding](#admission) fixed that.

## Processor and disk

With uncapped links, the flood saturates the machine, which all six nodes share.

| Version | 2,048 connections of 256 small writes | 1,024 connections of 16 writes of 64 KiB |
| --- | --- | --- |
| First | 8, 25 and 5 expired promises | 53 expired promises, 2,498 MiB |
| At most 1,024 new requests per iteration of the loop | 0 | 45; 2,091 MiB |
| The limit that follows delay | 0 | 13; 2,023 MiB |
| A forwarder queues at most 12 MiB per peer | 0 and 0 | 0 and 1; 1,872 and 1,550 MiB |

At this point the slowest reply of these two floods reached its client after 3.3 to 5.0 s, and the test allows 3 s, so they failed
with `-bounds`. So did the one expired promise, whose cause was not examined. The client's time includes its own wait for a core and the wait in the socket before the node reads the command.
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

The first "before" run was on a third machine. It helps, and both floods still failed. The earlier counts of 0 and 1 expired
promises did not repeat on these machines. The log of one run shows log writes of 630 to 830 ms, above the 600 ms after which a node
gives up its leases.

### Where the time went

A temporary build printed, once a second and for each process, its processor time, page faults, longest scheduling delay, loop
iteration, log write and heartbeat delay. The generator timed the encoding, dialing, writing and reading of each pipeline.

**The test was wrong.** Its 1,024 goroutines each encoded 1 MiB per attempt, in the process that also emulates the network. That
touched 2.4 GB of new memory, at about 25 µs a page on these machines. As a control, the generator encoded its pipelines and **sent
nothing**: in two runs, 30 and 2 promises expired, heartbeats of an idle node were up to 2.7 s late, and encoding took up to
2.3 s of what the test counts as reply time. No node can pass that. The test now encodes each pipeline once; bytes, connections,
pauses and limits are the same. The fixed node still fails the old test with large writes (4.6 s, 18 promises), and passes it with small ones (2.4 s).

**The node was wrong too**, and fails the new test without the changes below:

| Measured | Cause |
| --- | --- |
| The leader held 250 MiB, and finished 15 to 100 MiB a second | Its limits were for memory, not for time. It went on with writes that their senders had given up, and with their repeats. |
| Two nodes used 5 cores to refuse 700,000 small writes a second and finish about 10,000 (8 cores of a shared machine) | A write was parsed, copied and queued before it was refused, and its client came back at once. |
| Loop iterations of up to 280 ms, and a write window at its minimum | The refusals starved the loop, which the window took for congestion. |
| 1.8 GB of memory, and a core for its page faults | The queues above, and three buffers and two copies for each command of 64 KiB |

Wrong guesses: that log writes were too large (they took at most 250 ms, except for 1 s while a new machine faulted in its memory, so their size is unchanged), and that
heartbeats needed a path of their own in the node (they waited in the emulator).

### Admission

| Option | Verdict |
| --- | --- |
| Refuse sooner and more cheaply | Not enough: the flood's rate rises as the refusals get faster. Waiting costs nothing, so the excess waits, unread. |
| Start the deadline when input reaches the socket | A client that streams a million commands would get errors. Only waits for admission and permits count, for at most 4 MiB of input. |
| A limit that follows the latency of writes | Creations, failovers and handoffs are slow without overload, and would collapse it. |
| A lower fixed limit in the router | It is right for one machine only, and the refusal comes after the copies. |
| **A limit in the frontend that follows explicit congestion** | Chosen. The leader refuses what waited 500 ms, and the router marks those writes. |

The rules are in [Routing](../docs/internals/routing.md#admission). Each shard may take as much as is free, which needs no fair queue and keeps a dead shard from using up the limit.

| Step | Effect |
| --- | --- |
| The leader refuses after 500 ms, and the router sheds writes with under 1.25 s left | Alone, in virtual time, of 4,000 writes at five times the link's rate: 201 to 244 succeeded before, 864 to 913 after. |
| A burst with no younger write behind it may use half of that margin | A burst on a full link had fallen to 145 applied writes, and `TestForwardedWritesDoNotFillLinkQueue` caught it. Now 213. |
| Admission, from 64 MiB | Writes that succeed in the flood, with shedding: small 302,000 to 1,534,000, large 7,900 to 12,100. Large writes still failed on a new machine (3.4 s): the first 128 MiB met the page faults of 1 GiB of socket buffers. |
| From 16 MiB, one enlargement of the read buffer, no copy of a large payload (not measured apart) | Slowest reply to large writes, alternating: 2.69, 2.58, 2.63 s to 2.49, 2.13, 2.14 s |

The old and the new node under the new test, alternating on one machine. The new one also has other changes to the write path.

| | Old | New |
| --- | --- | --- |
| Large writes: slowest reply | 4.8, 4.7, 5.0 s, and 106 to 305 pipelines without one | 2.6, 2.2, 2.5 s |
| Large writes: peak memory | 1,907, 1,876, 1,961 MiB | 897, 1,054, 934 MiB |
| Large writes: pipelines whose first error is `UNKNOWN` | 1,611 to 1,769 | 0 |
| Large writes: pipelines without any error | 172, 186, 201 | 13, 16, 17 |
| Small writes: slowest reply | 3.2, 2.9, 2.9 s | 2.1, 2.4, 2.0 s |
| Small writes: pipelines without any error | 346, 557, 1,341 | 3,179, 3,077, 4,443 |
| Small writes: failed requests to other shards, of about 3,600 | 185 to 204 | 12 to 17 |
| Expired promises | 0 | 0 |

Four more runs of each passed: large 2.8 s (the first on a new machine), 2.5, 2.2 and 2.3 s; small 2.4, 2.5, 2.1 and 2.4 s.

**The price:** capacity is shared write by write, so more large writes succeed but fewer whole pipelines of them. A burst that needs
more than about a second of waiting can now be refused in part, where it might have finished just before its deadline.

**Not solved:** with one disk of 25 MiB/s for all six nodes, a log write of a follower took 1.9 s, and its promises expired. At
100 MiB/s none did. A log write is one sync, which shows no progress. The first second of a flood is admitted before
any congestion is known, which leaves a margin of only 0.2 s on a new machine. A few small requests are still refused, in the runs examined by the router's inbox.

## A stalled apply worker

**Problem.** A leader that synced its log and applied nothing kept its shards for 30 s. A limit on the length of an apply job would
expire the leases of a busy node, so the worker reports each write and each shard that it has applied, and only a lack of progress counts.

The simulator now also measures recovery under this fault. The figures are from seeds that were all forced to it.

| Version | Recovery |
| --- | --- |
| Stop renewing after 1.5 s | 1,200 seeds: p99 4.4 s, one of 7.6 s |
| After 600 ms, as for the log. A promise outlasts that by a second, so a short stall costs nothing. | 3,000 seeds: p99 3.5 s, one of 5.5 s |
| A stalled node does not campaign. It could not win, but its higher term cost the others an election. | 15,000 seeds: p99 3.5 s, at most 4.8 s. Among the ordinary seeds, 5301968 took over 5 s. |
| A new leader that cannot apply its first entry steps down after 1 s | A wrong guess for that seed: its leader was old, and had been unable to commit. Kept, since it shortens the second of two failovers. |
| Any leader steps down after 1.4 s, which releases its followers at once | That seed: 4.3 s. 8,000 seeds: p99 3.0 s, at most 4.6 s |

An empty probe job would find a stall earlier in the simulator, but not on a real node, where it would touch nothing that can block.

The shorter limit made `TestHandoffWaitsUntilTargetHoldsLease` fail: a target that had just recovered took over, and then lost its
lease. A handoff now waits for a recent renewal. The fault was tested in virtual time only.
