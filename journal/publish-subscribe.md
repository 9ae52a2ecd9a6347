# Publish and subscribe

**Problem.** A chat backend had no fan-out. Messages must need no quorum, keep each publisher's order through a handoff, cross each link once,
and take the one-way delay plus 10 ms.

## The path

| Option | Verdict |
| --- | --- |
| Through the shard's leader | Not built. A detour through a third region costs up to 250 ms, a handoff changes the path, and a leader needs a quorum. |
| To all nodes, as in Redis Cluster | Not built. The work grows with the cluster. |
| Through the slot's owner in each region | Not built. One publisher's messages to two shards take two paths and can pass each other. Discarding duplicates needs state per publisher and shard. |
| **Ask the slot's owner, and send through one relay per sending node and region** | One ordered path between any two nodes, and one sequence number per sending boot. It costs a round trip within the region. |

The slot's owner and its substitute both keep the registrations, and a publisher uses the union. With one copy, a restarted node would answer
"no subscribers" for a second. A relay that fails loses messages until it is reported silent; acknowledgements would fix that, and were not built.

`SUBSCRIBE` is confirmed after all responsive directories have it. Otherwise a message published after the confirmation, in another region, could be missed.
The reply is deferred in the pipeline, so a thousand of them share the round trips, and the connection's other channels do not wait.

## Floods

`TestFloodIsRefusedAndDoesNotFillTheLink` offers 80 Mbit/s to a link of 20 whose capacity the cluster does not know. Virtual time:

| Window per relay | Link backlog | Other effect |
| --- | --- | --- |
| Fixed 2 MiB, in the class of forwarded reads | 1,870 ms | 46 of 1,276 accepted messages had not arrived at the end |
| 1.5 times the last round trip's bytes, plus 64 KiB | under 100 ms | A burst of 200 kB on an idle link took 239 ms, not 51 |
| **1.5 times, at least 256 KiB** | under 100 ms | |

The last two have their own traffic class, since the window needs its own count of bytes in flight. The window is per sending node, so many flooding nodes can still fill a link.

## Delivery

The bound is one `write` per subscriber. At an assumed 10 µs each on loopback, one message to 10,000 subscribers is 100 ms of processor time, so 10 ms needs ten cores or several nodes.
Connections are therefore split into one partition per processor, and the event loop only queues a pointer.

## Libraries

- Socket.IO takes `NUMSUB` as the number of its servers. With a standalone client it asks one node, and with a cluster client it adds up all. Both cannot be right in a region with several nodes.
  Every node gives the total: too high a count ends in a timeout, and too low a count in a silently incomplete answer.
- Wrong guess: the Socket.IO test first expected order from cluster clients, and failed under the race detector. ioredis and node-redis give `PUBLISH` no key, so each message takes
  a random connection. For those two cases the test now checks only that each message arrives once.

## Measured

`go test ./benchmarks/fanout -bench Delivery -benchtime 1x -duration 4s` at `9bd4cd0`, three runs. Six nodes, the emulator and 10,000 subscribers share one idle machine with 32 cores.

| Channels | Time beyond the one-way delay, p50 | p99 |
| --- | --- | --- |
| 1,000 | 0.8 to 0.9 ms | 1.6 to 2.0 ms |
| 10 | 2.4 to 3.2 ms | 5.4 to 7.3 ms |
| 1 | 5.1 to 6.9 ms | **13.3 to 15.2 ms** |

One channel missed the 10 ms. Its p99 is the slowest of only eight bursts, and one process reads all 10,000 sockets.

## One channel

The benchmark now also reads the kernel's receive timestamp. Wrong guess: that the reading process was the cause. It added only 1 to 2 ms.

`perf` on an idle machine with 8 cores gave 14 µs per delivery in the nodes, 92% of it in the `write` system call, and 13 µs in the reading process. Each node has 1,667 subscribers, and the regions get
a message at different times. A burst is thus 46 ms of processor time: the roofline is 5.8 ms on 8 cores and 1.4 ms on 32. Eight cores were near theirs, and faster than 32, so the larger machine was leaving processors unused.
The likely cause is that Linux queues a woken thread behind its waker, which then writes for a whole time slice. No scheduler trace was taken, but `sched_yield` removes most of the delay.

p99 beyond the one-way delay, three alternating runs per comparison:

| Variant | 32 cores | 8 cores |
| --- | --- | --- |
| One partition per processor (the baselines of all comparisons) | 11.3 to 14.0 ms | 6.4 to 10.7 ms |
| Fewer partitions: 8 and 4 | 10.9 to 11.8 | 8.2 to 10.9 |
| Four partitions per processor | | 6.9 to 9.8 |
| The reading process on a quarter of the processors | 8.8 to 13.5 | 12.1 to 38.1 |
| Yield every 16 writes | 7.2 to 9.9 | 8.7 to 9.4 |
| **The same, at most four times per batch (`b67b113`)** | **6.1 to 6.8** | 7.1 to 7.4 |

Beside six busy processes on 8 cores, the last variant gave 29 to 36 ms, against 44 to 55. Batches of under 16 subscribers never yield. All 10,000 subscribers on one node were not measured: they need 140 ms of its processor time.

## Planned changes of nodes

In virtual time, at 1,000 messages a second, a relay's stop lost 707 messages. With real processes on loopback it lost one of 848. Adding three nodes to each of two regions at once lost 143 at one subscriber. Now none is lost:

- A stopping node asks all others to choose another relay, and exits after their replies, which follow their last messages. Placement's drain notices were not reused, since they miss nodes that share no shard.
- A sender keeps its relay while that works, so an added or restarted node changes no path. When it must change, it pauses for one round trip after its last message, because a receiver discards a message that another has passed.
- A slot's earlier owners keep its directory, since the owner and the substitute can both be new.

Not fixed: a subscriber whose own node stops misses messages until it has subscribed again. The empty directory after the restart of a region's only node was [fixed later](bugs/pubsub/publishers_miss_subscribers_after_restart.md).

## The Go client

`Subscribe` returns go-redis's `PubSub`, with a dialer that chooses the node. An iterator like `TailStream` could not add channels later. The client pings each second and closes a silent connection.

## Lost updates

The test with 10% message loss first allowed `SUBSCRIBE` 2 s, failed, and was wrongly changed to allow a minute. A lost `Update` was repeated only after the outbox's
timeout of 3 s and its pause of 1 s, by when a client library has given up. The limit is 2 s again. In virtual time:

| Variant | Slowest `SUBSCRIBE` |
| --- | --- |
| Before | 9.1 s; 21 of 53 took over 2 s |
| Repeat awaited changes at the first check 200 ms after the last `Update` | Still over 2 s: an earlier call's timeout paused all later batches for a second |
| **Also shorten that pause to 200 ms** | 1.71 s of 1,003 |

A fixed timeout for each subscriber was rejected, since it would confirm a large burst of subscriptions on a slow link before they are registered.
