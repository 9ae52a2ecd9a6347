# Shards in parallel: two prototypes, and the plan

**Problem.** A node of `ddc51136` with 16 cores holds 120,000 mixed requests a second, or 20,000 writes, because its [one event loop](event-loop.md) is saturated.
The targets are 480,000 with at most 1% slow reads, and 100,000 writes with a median within 1.4 round trips, which is 98 ms here.

**Decision: partitions with their own loops, which the node loop stops while it runs.** Nothing of that is in the product yet. [The plan](#plan) follows the measurements.
Eight partitions meet the target for writes, also with 20 peers. They hold 400,000 mixed requests, and answer 480,000 with 3% to 4% slow reads, so **that target is still missed**.
The loops are then 30% busy: what remains is the node's CPU time and its garbage collections.

## The prototypes

The commits `9f085a7a` (loops) and `f955268c` (fork-join) are in the history, but not in the tree. They differ only in their default design. They add 1,750 lines to `4e0d720c`. `ef4ce94b` is the last state on top of `ddc51136`.

Both divide the same state. A *partition* has a `multiraft.Host`, a router, an apply worker and a port of the transport. Liveness, membership, rollback detection, staging, placement and control stay on the *node loop*.

- **The node loop holds a read-write lock for writing, and each partition for reading.** So partitions read node state without further locks, and the node loop calls them synchronously. A partition releases the lock between callbacks if the node loop waits.
- A partition that changes node state takes the *node lock*, a mutex, until its callback ends.
- One log writer takes the jobs of all partitions, with one sync and one write sequence. A connection's reader divides each batch among the partitions. Neither needs the node loop.

| Design | When a partition runs |
| --- | --- |
| Loops | Whenever it has an event |
| Fork-join | At the end of each iteration of the node loop, which waits for all. After an iteration with little work, they run inline. |
| Fork-join, one router | The same, but the router stays on the node loop. |

**Shortcuts.** A new shard's id contains the hash of its name. Forwarded writes need equal partition counts. Each partition has a whole write window and an unlimited disk ledger, and echoes do not wait for other partitions.
Caches have no prefill. Tests and the simulator were not adapted, and no fault was injected.

## Method

`prototype/measure.sh` runs `peakload` on an otherwise idle virtual machine with 32 AMD EPYC cores, of which the measured node has 16. It leads 3,000 cached shards with Zipf weights, and a tenth of the mixed requests are writes.
A read is *slow* from 10 ms. **Each figure is one step of 3 s in one run**, so differences below about 10% of CPU time or 10 ms prove nothing. No run had a wrong answer.
All but `ddc51136` have the [fast path](loop-time-per-write.md) and `GOGC=1500`. A row marked *earlier* is `fb889a77`, where the writes preceded the mixed steps.

Each cell gives thousands of requests a second: slow reads or the median write, the node's cores, and the busy share of its busiest partition or of its only loop. *Collapse* is a median read of 0.3 s or more.

| Two peers | Cores at 20,000 | Mixed | Next step | Writes |
| --- | --- | --- | --- | --- |
| `ddc51136` | 1.62 | 120: 1.9%, 4.2, 0.82 | | 20: 103 ms, 1.9, 0.95. 40: 695 ms |
| One loop, earlier | 1.70 | 160: 0.9%, 5.5, 0.89 | 240: 97% | 20: 87 ms, 2.0, 0.82. 30: 140 ms |
| Loops, 1 | 1.66 | 200: 0.8%, 6.1, 0.78 | Not run | 30: 83 ms, 2.3, 0.82 |
| Loops, 2 | 1.67 | 320: 0.06%, 9.1, 0.65 | Not run | 60: 91 ms, 4.8, 0.83 |
| Loops, 4 | 1.66 | 320: 3.2%, 10.3, 0.43 | 400: 58%. 480: collapse | 100: 140 ms, 9.7, 0.88 |
| Loops, 4, earlier | 1.80 | 400: 0.7%, 11.7, 0.52 | 480: 6.0% and 2.4%, 13.1 | 100: 95 ms, 8.1, 0.77 |
| **Loops, 8** | 1.88 | **400: 0.02%, 11.0, 0.26** | **480: 4.4% and 3.1%, 12.7** | **100: 83 ms, 9.5, 0.48** |
| Loops, 8, earlier | 1.70 | 320: 50% | 480: collapse | 100: 108 and 99 ms |
| Fork-join, one router, 4 | 1.88 | 320: 0.1%, 9.5, 0.28 | Not run | 40: 83 ms. 60: 103 ms, 4.6, 0.31 |
| Fork-join, 4 | 1.83 | 400: 0.1%, 11.0, 0.44 | 480: 6.3% and 4.7%, 12.7 | 100: 103 ms, 6.9, 0.62 |
| Fork-join, 4, earlier | 1.78 | 400: 2.0%, 11.6, 0.47 | 480: 35%, then collapse | 100: 108 and 113 ms |
| Fork-join, 8 | 1.87 | 400: 0.04%, 11.4, 0.24 | 480: 2.6% twice, 12.8 | 100: 87 ms, 9.0, 0.38 |
| Fork-join, 8, earlier | 1.87 | 400: 1.0%, 11.7, 0.26 | 480: collapse | 100: 87 and 91 ms |

| 20 peers | Cores at 20,000 | Mixed | Next step | Writes |
| --- | --- | --- | --- | --- |
| One loop | 1.82 | 160: 0.5%, 5.7, 0.90 | Not run | 20: 87 ms, 2.4, 0.86 |
| Loops, 2 | 1.94 | 240: 0.3%, 8.2, 0.66 | 320: 1.9% | 40: 91 ms. 60: 103 ms, 5.1, 0.88 |
| Loops, 4 | 1.99 | 320: 3.2%, 10.2, 0.51 | 400: 15%. 480: 31%, then collapse | 100: 103 ms, 8.9, 0.83 |
| **Loops, 8** | 2.11 | 320: 2.0%, 10.7, 0.31 | 400: 16%, 11.7. 480: collapse | **100: 95 ms, 10.6, 0.63** |
| Loops, 8, earlier | 2.19 | 320: 69% | 400: 18%. 480: collapse | 100: 113 ms twice |
| Fork-join, 4 | 1.95 | 320: 0.7%, 9.8, 0.46 | 400: 9%. 480: 25% and 31%, 12.1 | 100: 128 ms, 7.6, 0.68 |
| Fork-join, 8, earlier | 2.18 | 320: collapse | | 100: 123 ms twice, 9.4, 0.51 |

**With 20 peers, the slow reads from 320,000 are no measure of the node.** The followers needed 7 to 9 cores and shared three with the generator, which was 4 to 12 ms late at its 99th percentile, and more in a collapse.
The node's CPU time is valid: compared with two peers, mixed requests cost up to 15% more, and writes up to 35%. In the earlier runs with 8 partitions or fork-join, the host withheld 0.2 to 1.1 cores. On 16 cores, fork-join was not run with 1 or 2 partitions, nor loops with 1 partition and 20 peers.

The node loop stopped the partitions 60 times a second with two peers, and 180 times with 20. It ran for 3% to 9% of the time, mostly to collect demand, and waited for 1% to 6% at the rates that held.
In fork-join it is 92% to 100% busy from 40,000 writes or 240,000 mixed requests on. With one router, its serial part was 48% at 60,000 writes.

| Cores used at 20,000 requests a second | `ddc51136` | One loop | One partition per core | The same with fork-join |
| --- | --- | --- | --- | --- |
| On 1 core | 0.70, 0.68, 0.72 | 0.63, 0.62, 0.69 | 0.67, 0.67, 0.69 | Not run |
| On 2 cores | 0.74, 0.79, 0.82 | 0.72, 0.82, 0.79 | 0.78, 0.79, 0.81 | 0.83, 0.91, 0.92 |

Those are three alternating runs of 4 s with 1,000 shards, on a busy machine. Its noise hides any difference in latency: median reads took 0.9 to 1.5 ms, and median writes 76 to 80.

At 20,000 requests a second on 16 cores, all variants had a median read of 0.4 to 0.6 ms, a 99th percentile of 1.5 to 2.2 ms, and a median write of 73 to 76 ms.
**Eight partitions cost about 15% more CPU time there** than one loop. Each wakes and sends by itself.

## Why loops

- Only loops met the target for writes with 20 peers. A write needs five or more iterations, and in fork-join each lasts as long as its slowest partition. With eight partitions, those work for at most half of it.
- In fork-join, one shard's long callback delays all shards, and a heartbeat waits for a whole iteration.
- Fork-join is not simpler. It reaches the targets' range only if the router and the receipt of messages are divided too, and it then needs the same rules of ownership.
- Fork-join is no worse for mixed requests, and saves 5% to 15% of the CPU time of writes, through larger batches. It costs about 12% more on two cores. Its scheduler is 100 lines, so the choice can be reversed.

Loops that the node loop never stops were not built. They would gain the 4% to 15% of the time above, in partitions that are half idle, and make every call of placement and control asynchronous.

## The limits, in the order in which they showed

| Limit | Evidence | Change, and its gain |
| --- | --- | --- |
| Pebble's memtable insert under `commitMutex` | 11 µs per write. With 4 or 8 loops, 73% of 100,000 writes succeeded, in a step after a collapse. | Insert outside the mutex: all succeed. |
| [A convoy of read permits](bugs/overload/read_permit_convoy.md) | At 480,000, the median read took 2 s on 4.8 cores. | Without the permits, slow reads at 320,000 fell from 5.3% to 0.5%. **Fixed in the product.** |
| The mutexes of the slow log, of `flow.BacklogMeter`, and of a sender during its write | 3 to 11 goroutines waited for the first on average. | Stripes, a result cached for 5 ms, and a write outside the mutex. Together they halved the partitions' busy time at 320,000, from 5.5 to 2.9. |
| The read lock of `FaultyClock`, which only a development cluster has | Atomic additions took 0.4 to 0.5 cores, in part for it. | **Fixed in the product.** |
| The limit of heap growth | The heap grows by 512 MiB in a burst, and the node allocates about 9 KB per write with its nine reads. Rapid collections lower the memory limit, and `madvise` then took 0.6 cores. | `GOGC=1000`: slow reads fell from 16% to 1.0% in a step at 320,000, and from 6.5% to 3.1% at 400,000. |
| The loop's time per write | Four loops were 90% busy at 100,000 writes, with a median of 146 to 166 ms. | 95 ms with the fast path and the three rows above |

The log writer (0.4 cores at 100,000 writes), the write sequence, the apply workers (1.7 cores, and 1.2 for the memtable) and one connection per peer and class (0.2) were no limit.

**What still stands in the way of 480,000.**

1. The node needs 12.7 of its 16 cores, so a collection or a flush starts a queue. Each step of eight partitions with 3% to 4% slow reads had a collection.
   At 400,000, before the fast path, loops took 2.7 cores, reads 2.3, the Redis server 2.1, clients' system calls 1.9, applying 1.1 and the scheduler 0.7. Reads from Pebble took 0.4, in part through the snapshots of reads beside an unapplied write.
2. **Such a queue can last**, in both designs. Connections with a backlog need one of `GOMAXPROCS/4` permits of `redis/pipeline`, and 230 to 540 goroutines waited for a `budget.Permit`, presumably that one. With the default heap growth, the node collected up to 25 times in 3 s.
   Partitions and the node loop then also wait for processors, so stops took up to 45% of the time, and 73% in one step.
3. `budget.Admission` has one mutex, for which four goroutines waited at 100,000 writes. With 20 peers, partitions waited for the node lock for 0.2 to 0.4 s per second in all, to call the detector and the log writer.

**Wrong guesses.** I expected fork-join to stay near 2.3 times, and loops to scale until the log. The first holds only for the variant with one router, and the next five limits were all in shared code.
Four nodes with four processors each were meant as an upper bound. They reached only 240,000 (2.3% slow) and 60,000 writes (103 ms), less than the prototype. I also expected many races.
The race detector found two, with 300 shards and no faults: `observePause` in getters, and `logPendingSince`.

## Plan

### State and its owners

A *leaf* has its own mutex or atomics, and calls nothing else while it holds them. Locks are taken in the order read-write lock, node lock, leaf.

| State | Owner or synchronization |
| --- | --- |
| Replicas, dirty lists, timers, buffers, `Rand`, results, totals, names, caches, apply scheduler, read jobs, unsent batches, deferred acknowledgments | Partition |
| The router's inbox, shards, routes, operations, attempts and delayed probes | Partition |
| Topology, versions, liveness, the end of a node lease, contacts' phases, waivers, the transport's peers | Node loop. Partitions only read, so **no getter may write**. `Watch`, `Unwatch` and `startHeartbeats` are posted. |
| `NextSequence`, `Decline`, the durable sequence, the log's pending time and sync latency, `BusyUntil`, `QueuedApplyBytes`, the router's write sequence and usage | Atomics. The write sequence is one counter, because `router.writeKey` has no shard. |
| Progress of applying | One atomic per partition. The monitor takes the oldest. |
| `Copier`, `Gate`, the router's catalog, the cache policy, prefill, the rest of the detector | Node lock, until the callback ends |
| Seen sequences, dirty contacts, the prepared sequence, the log's queue | One leaf, so that the node lock is off the path of a write |
| Per peer: queue, send time, echo, backlog meter, delay meter, attempt ids, the router's windows and result queues | A leaf per peer |
| Write window | A leaf, from which a partition borrows bytes once per flush. A grant to a waiter is posted. |
| Disk ledger and its waiters, growth limiters, effect budgets, the caches' memory pool, limits of long applies and of reading ahead | Leaves. The ledger publishes whether space is ample, so that an ordinary append takes no lock. |
| Campaign scheduler, resync rounds and backlog pacers, checks of holds, learners' logs, orphans, maintenance, scans | Node loop, to which partitions post requests. These share a link's budget, and must not be multiplied. |
| The probe method, stop notices, relays, senders' clocks | Node loop, or read-only for partitions |

### Which partition

**A shard's partition follows from the hash of its base name**, so the router, the replica, its successors and its cache always share one. System shards are in partition 0.
Messages carry only ids, so a concurrent table maps the id of each replica and cache to its partition. A message for an unknown id goes to the node loop, which runs today's `dispatch`.
A partition that gets a message for an id which has left it passes that on. Peers already tolerate such reordering.

An uninitialized replica has no name, and starts in partition 0. The node loop moves it, with its grants, when a snapshot message names the shard and no log write is pending. Until then that message is dropped, and the leader repeats it.
No other replica ever moves. The prototype has neither the table nor the move.

The count is `GOMAXPROCS/2`, at most 8, and is read at the start. **Below 6 processors, the node loop itself is the only partition**, with no lock. Up to 4, the loop pauses for reads, which it must not do while others wait for its lock.
The count is not stored or sent, so a restart can change it. Counts for 4 to 12 processors are not measured.

### The calls of placement and control

They stay synchronous and unchanged. `multiraft.Set` and `router.Set` pass each call to its partition, or sum over all. A node callback sees all partitions at rest, so its calls are as atomic as today.
The prototype changed only the router's type in five configurations.

`done` callbacks, `OnShardChange`, `OnDamage` and `CallAtIndex` are posted to the node loop, in their order within a partition. A replica applies nothing past the index of `CallAtIndex` until that callback has run.
`ScanReplicas` merges the partitions' cursors, to keep its order by name. Code under the node lock may call only the partition that holds it: check the holds of `Gate` for that.
Pub/sub and bulk copies use the node loop heavily, and were not measured beside partitions. If their stops cost over 10%, pub/sub becomes a loop that holds the read lock, like a partition. Demand should sort its counts on a worker.

### Safety

**A grant against the end of its node lease.** Only the node loop ends a node lease, while no partition's callback runs. So a grant is recorded wholly before or wholly after the end, as today.
Partitions learn of the end later, as replicas already do through the paced pass, on which no rule depends. `NextSequence` only has to ascend for one replica, and the node loop reads the declines while partitions rest.
After a pause of the process, a partition can run first. Its getters must then treat a gap of `SilenceTimeout` as a pause that ends now, without recording it.
A blocked partition blocks the node loop, which stops renewals as a blocked loop does today, and the watchdog notices it.

**The write sequence.** Four orders must hold, and the prototype has them:

1. A batch gets its sequence and enters the log's queue under one lock, so sequences reach the disk in order. The detector's own batches use the same queue.
2. The durable sequence is stored in shared memory and then published, before any completion is posted. A partition reads it when it sends, so it covers all that the messages depend on. Sequences may descend between two partitions' batches, which `recordSequence` ignores.
3. A partition records the sender's sequence before it queues an acknowledgment, and that waits for a batch which is prepared later.
4. Only the node loop closes a contact, and never between `MaySend` and the send, or between `ObserveSequence` and the messages. So a callback must contain no point at which the node loop can run.

**Attempts.** A node drops a write attempt whose id is not the highest of its sender's boot. The sender therefore takes the id from one counter while it holds the peer's leaf, with its partition in the low bits.
The receiver checks the id and posts the attempt under one mutex, **before** it divides them. A check in each partition would let a duplicate run after a refusal, once the shard has appeared in another.

**Echoes.** The send time is stamped under the peer's leaf. A partition counts its messages as delivered once the stamp of their own flush is echoed. The receiver echoes a time once all partitions have handled their parts of that batch and of the earlier ones.

**Concurrent commits.** A batch stores the log position before the oldest batch that is not yet in the memtable, so a restart can replay writes that the tables have. That is safe because a table's sync first syncs the whole log, and because concurrent batches share no key but that position.
Spills, excisions and new filters wait for the running commits. Check ingestions, which are not in the log, and each pair of batches that can overlap. The stored position can descend, so the trimmer must not pass the position of a running batch. The prototype omits these three.

### Compatibility

No message, field or stored form changes, so nothing needs a version gate, and `ddc51136` can be a peer and a rollback. It already accepts several batches per flush, and replays the log from any stored position.
A compressed batch is decompressed before it is divided. Failovers compress less with more partitions: measure their link bytes.

### The simulator

`virtualtime.Node` gets partitions, each with its own deferred list, random source and apply queue. A seed draws 1 to 4 for each boot, and a delay for each partition's events. A new fault stalls one partition for up to 2 s while the node loop runs.

Callbacks still run one at a time. That covers every real execution, because two partitions' callbacks meet only under the node lock, which is held to the end, or in a leaf.
It does not cover two calls of a leaf with another partition's call between them, so each leaf needs a concurrent unit test, and the process tests run under the race detector with 4 partitions.

Virtual time knows which loop runs. **It panics if a partition uses another's state, or changes node state without the node lock.** Require that seeds reach a grant in the same instant as its node lease's end in both orders,
a moved replica, a passed-on message, and a restart with another count. Add a mutant for each of the orders above, for the attempts' check, and for the echo.

### Steps

Each step can land alone. Until step 4, real nodes have one partition, and fingerprints stay equal unless a row says otherwise.

| Step | Runtime | Replication | Router | Storage and clients |
| --- | --- | --- | --- | --- |
| Files | `eventloop`, `virtualtime`, `simulator`, `node`, `liveness` | `multiraft`, `replica`, `logwriter`, `apply`, `leasecache`, `campaign`, `rollback` | `router`, `transport`, `peer`, `peerlink`, `flow` | `pebblestore`, `diskspace`, `redis`, `demand`, `node/gc.go` |
| 1 | `eventloop.Partition` first, then both implementations and the check of ownership | `multiraft.Set` with one partition. Move the node-wide passes out of `Host`. | `router.Set` with one router. Divide its fields as in the table. | Concurrent commits, with crash tests |
| 2 | Getters that do not write, atomics, posted watches. This changes fingerprints. | The shared log, with today's batch limits, advanced appends and group commit; the detector's leaf; the node lock | Ports, leaves per peer, attempt ids, echoes, the write window's leaf | The ledger's leaf; stripes for the slow log and admission; demand on a worker |
| 3 | Partitions in seeds, the new fault, coverage and mutants | The table of ids, the move, posted callbacks | Division of batches, attempts and replies; forwarded reads | Heap growth up to its budget without the limits of 512 MiB and 1 GiB; no snapshot for a read beside a write |
| 4 | After 100,000 seeds and the race detector: the count from the processors, and its metrics | Mass failover and a region's return, which take the node lock often | Mixed clusters with `ddc51136`; the cost at 20,000 | The lasting queue: the pipeline's permits, and a bound on runnable readers |

Then measure with steps of 30 s, three times, with 8,000 leaders, and with followers on other machines. To win back the 15% at low load, try one goroutine for all partitions while they are mostly idle, as fork-join's inline case does.
