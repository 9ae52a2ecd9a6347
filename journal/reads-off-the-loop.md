# Waiting and forwarded reads without the event loop

**Problem.** On [96 machines](time-at-the-target-rate.md), forwarded reads saturated the event loops in a region's return. A read that waited for a write passed the loop too.
At moderate rates, a forwarded read took about 19 µs of the loop at each of its two nodes. A waiting read took 11 µs in the replica's passes alone, with 20,000 requests a second to one shard from six regions.

## Invariants

1. **A waiting read** finds an index under a valid lease. Every entry that can change its reply, and that any replica had applied when it arrived, is at or below that index. This stays true in every later log,
   so the read keeps it as a *ticket*. Each attempt is a direct read whose visible limit is the ticket, with a new check of the lease. Only a leader's response to a later query lowers it.
   The list of waiters decides only when a read tries again. A lost or early wake-up costs time, and never gives a wrong answer.
2. **The serving node** answers only through that path, from the replica with the attempt's shard id. Its table holds a name, a route's version, an applied index and a clock offset, and none decides what a read returns.
   It never refuses for the loop, except for a large result on a full link, by the loop's own function.
3. **The sender** takes a result only from the node that it has asked, for an id that is unique across its boots. Whoever removes an attempt from the forwarder owns it: the receiving goroutine or the loop.
   Each attempt is charged to the window once, and none enters while a read waits there.

The order of a connection's commands belongs to its pipeline, which has one read of a shard in flight, and did not change. Nor did any message, so nothing is gated.

## Design

In all three, the loop decides the first case and every unusual one, and other goroutines repeat its decision. That keeps one implementation of retries, refusals and the choice of a holder.

| Choice | Reason |
| --- | --- |
| A ticket is at least the applied index | My first ticket was the wait index and the view's generation. With 0 for "no conflict", it relied on the applied index never falling, as it does in a rebuild. |
| A follower's waiter still asks for a pass of its replica | The pass sends the query of rule 12, which bounds the wait and tells the leader of the conflict. All reads since the last pass share it. A read behind a running apply asks for none. |
| One timer for all asynchronous reads, and one for all attempts | They fire about twice a second. They also keep deadlines while workers stall, which the router's timers did. |
| Workers run forwarded reads, not the connection's goroutine | One read from the disk would delay all shards of that peer. Both kinds of read jobs share a shard's four workers. |
| The serving table is emptied each second | The leader ranks a catch-up by the reads that wait at its replica, and would otherwise see none. |
| A sender's route ends at the next regional probe, or after twice the reads of the last one | Probes keep their times, and a cache asks again whenever its count has doubled. |
| The window has a mutex | On paper, a limit that the loop publishes either overshoots by up to a window, or is closed during each drain, which sends more reads to the loop just at high rates. |

`Replica` is at the end of its size class, so `ReadState` lost its pointer to the bounded clock, and `hasConflict` moved under its mutex.

## Results

Six nodes, the network emulator and the load shared two cores of a busy machine. The figures are µs of CPU time per read, from profiles of 8 s, in three alternating runs. They include everything else that the node did.

**Forwarded reads.** 8,000 reads a second from virginia to 300 shards in tokyo with Zipf weights, under the policy `static`, which refuses caches. Every reply was checked.

| | Holder's loop | Holder in all | Sender's loop | Sender in all |
| --- | --- | --- | --- | --- |
| Before | 20, 18, 18 | 41, 41, 41 | 19, 20, 19 | 49, 50, 53 |
| The holder bypasses its loop | **6.2, 5.5, 7.3** | 33, 33, 33 | 18, 22, 19 | 49, 49, 49 |
| The sender too | 5.1, 5.0, 6.8 | 42, 36, 40 | **7.3, 7.9, 7.1** | 49, 50, 50 |

The rest of the loops' time is mostly per shard: the reads that renew the tables, and the refused subscriptions. With the last step, the holder loses most of its saving in all, presumably because attempts arrive in smaller batches.

**Waiting reads.** 500 connections of `valkey-benchmark` read one key at a follower, 7,000 times a second, while it was written 100 times a second. Every read waited, and no reply was checked.

| | Follower's loop | Follower in all |
| --- | --- | --- |
| Before | 6.3, 9.6, 7.5 | 40, 41, 38 |
| With tickets | **3.9, 3.7, 2.9** | 38, 41, 41 |

The leader's loop, with the same writes and no read, took 2.7 to 4.6 in these units. **With sparse waits, no gain was resolved.** With 800 writes and 190 waiting reads a second at each follower of one shard,
their loops were busy for 0.45 to 0.54 s of 8 in two runs before, and for 0.48 to 0.56 s in one run after. Nearly each such read has its own pass and query.

**Direct reads.** `BenchmarkTryRead` took 585, 549 and 489 ns before and 566, 451 and 457 after on one processor, and 534, 506, 457 and 535, 503, 474 on two. It allocates nothing.

**At the limit.** Three alternating runs before and after all steps, on an idle machine with 32 cores: forwarded reads of 1,000 shards without link delay, in steps of 3 s. The holder had 8 cores, and the sender shared 16 with the other nodes and the emulator.

| Reads a second | | Before | After |
| --- | --- | --- | --- |
| 50,000 | Runs with under 1% slow reads | 1 of 3 | 3 of 3 |
| 100,000 | Busiest loop | 0.95, 0.88, 1.0 | 0.30, 0.42, 0.45 |
| | Median, ms | 35, 7.4, 1,650 | 2.2, 3.0, 3.2 |
| | Slow reads, % | 84, 27, 100 | **5, 17, 20** |
| | Cores of the busiest node | 3.0, 2.6, 3.0 | 2.7, **4.2, 4.6** |
| 200,000 | Successes, thousands a second | 33, 51, 0.1 | **70, 14, 16** |

**At 200,000 both versions collapse, with a saturated loop.** No reply was wrong. That was not traced, nor were the slow reads and the higher CPU time at 100,000. By the design, once 16,384 attempts are unanswered or a window has a queue,
every read takes the loop, which then cannot recover. So refusing excess reads before the loop comes next, and then a profile of the node-wide mutexes of the forwarder and of `ClientExecutor`.

A region's return at the customer's rate was not run again. Of 2,000 simulator seeds, none had a wrong answer. One, 88100704 at 03891252, took 7 s for a new shard's first write after an accepted loss, with a delayed node.

## Where features meet

- **Handoffs, elections, restarts, rollbacks, drops, recoveries and restrictions** end the lease in the view, or change its generation or term epoch, as for direct reads. The simulator's clients now use these paths.
  400 seeds had 8,660 asynchronous reads, 3,454 fallbacks, 3,999 replies, 1,889 forwarded reads and 732 adoptions.
- **System shards** stay on the loop, because their requests get the term epoch there.
- **Memory.** Asynchronous reads hold up to 16 MiB, and attempts as much as one shard may. The excess takes the loop's path and meets its limits. Large reads share the four permits of read jobs.
- **The link's budget.** The router's tests of windows, relays and fairness now submit their reads as clients do.
- **Permissions** are checked before a request is submitted. **The disk reserve and backups** involve no client's read.

## What is left on the loop

- Blocking reads, reads that ask for a fill or go to another node's cache, relayed reads, and all reads to a region whose window has a queue. A region that exceeds its links therefore gains nothing at the sender.
- Per shard, one forwarded read a second at the holder and two at the sender. Traffic that is spread evenly over more shards than it has reads per second gains nothing.
- A follower's query and its response, for each pass with new waiters. On a busy shard, one query per few milliseconds would do, but changes the count by which the leader suspends conditional commits.
- Forwarded reads now count as recent reads of their holder, from which it prefills caches.

**For partitions.** `StartRead` finds its replica by name, and calls a loop only through `Source.RequestProcess`, which must post to the replica's partition. The timers and the two tables belong to the node.
So only the remainder above must cross from the router's loop to a partition.

## A later correction

An independent check (a model) found by reading that a timeout can finish a read while a worker still runs it. The request's owner could then reuse it, and the worker would decode a changing payload.
An asynchronous read now has its own copy, for two more allocations. The figures above precede that. `TestAsyncReadKeepsNoReferenceToItsRequest` fails without it.
