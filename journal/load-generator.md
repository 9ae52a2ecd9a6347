# A load generator for a 10 ms threshold

## Problem

The headline counts reads of 10 ms or more from their scheduled time, and its target is 0.5%. Any delay in the generator counts
against the store, and a generator that waits for replies hides the store's delays.

All figures here are from a 32-core virtual machine that other jobs kept at a load average of 40 to 95. They compare options;
they are not the product's results.

## Scheduling

3,000 wake-ups with exponential gaps of 1 ms on average, three alternating runs of each:

| sleep | median lateness | p99 |
| --- | --- | --- |
| `time.Sleep` | 574, 560, 604 µs | 2.7, 2.0, 3.6 ms |
| **`select` system call** | 116, 110, 111 µs | 1.6, 2.5, 3.6 ms |

Go's timers wait in `epoll`, which rounds up to a millisecond. `select` removes that, and exists on Linux and macOS. It does nothing
for the tail, which was the wait for a core. Spinning was not tried: it takes one of the two cores that the demo must fit in.

So the generator reports its own lag, and names it as the cause when a read was fast once sent. That mattered at once. The first run
of `small` had 3.7% slow arrival reads, of which 87% were lag or local delay on the busy machine. Only 0.43% of arrival reads were remote.

## Wake-ups

Beside a node, the generator's processor time is taken from the node. `select` blocks a thread, so each request woke the runtime's monitor
thread and a second processor. Each row below adds one change. The generator sent reads for 4 s to a stub server on loopback, on 4 shared cores
of a virtual machine. The figures are three alternating runs from `getrusage`, with a throwaway test.

| | µs per request at 1,000/s | at 3,500/s | Context switches per request, 1,000/s and 3,500/s | Median lag at 3,500/s |
| --- | --- | --- | --- | --- |
| `select` | 298, 325, 371 | 183, 181, 185 | 6.2, 3.9 | 172 µs |
| A timerfd in Go's poller, and one processor for a node's share | 226, 227, 242 | 129, 136, 132 | 3.9, 2.4 | 79 µs |
| **Socket calls that do not tell the scheduler** | 152, 132, 156 | 82, 79, 87 | 1.5, 1.1 | 76 µs |
| Reused goroutines | 130, 119, 165 | 78, 81, 90 | 1.4, 1.0 | 84 µs |

The two changes of the second row were not timed apart. The lag's p99 was between 0.2 and 4.4 ms, without a pattern.
Stack growth was 12% of a profile, but reusing goroutines gained nothing above the noise, so it was removed. The largest remaining part is
the `write` call, which on loopback includes delivery and the server's wake-up.

Not built: sending once per millisecond, which would add to every latency and hand the node batches that real clients do not send.
A stalled node still costs a new connection per waiting request; each now saves the system calls for keep-alive, and is kept for the next stall.

## Client

go-redis was not measured. The checker must know whether a failed write left the client, and the generator must control retries,
handshakes and allocation, so it has its own small client. Each request in flight has its own connection.

The first limit, 4,096 connections per node, was a wrong guess. A partitioned region holds every request for the 2.5 s deadline, and
5,485 requests of the `faults` scenario were not sent. The limit is now 9,000, within three quarters of the process's descriptors,
because the emulator shares the process and must never run out.

## Where a definition leaves room

Each choice is the one that cannot flatter the store.

- The policy is set at `replay_start`. Letting the planner settle beforehand would copy the first wave uncounted.
- A link's partition excuses no request. A quick failure counts as 10 ms for a read, and as the floor for a write.
- Unavailability is per writer, not per canary.
- Session probes read only on pinned shards, or in regions that have demand for the shard at that moment. A probe elsewhere would
  look like demand to the planner.

Two first attempts blamed the store wrongly:

- Wiping a region's only node showed 4,710 ms of unavailability, for a writer that had no node to connect to. A region now needs a
  running node to be healthy. The longest other gap in that run was 2,588 ms.
- Outages followed the schedule, but the copy for a rollback paused its node for about 5 s and delayed the kill. They now follow the time
  at which a fault took effect. Separate load processes still use the schedule.

As a check on the metric code, latencies computed from the round trips alone, with leaders at home, give 58.1% slow arrival reads and a
multi-region write ratio of 2.33 on `standard`. The scenario's author calculated 59% and 2.34. A real `static` run of `small` gave 58.2%.

## The demo on two cores

| demo, pinned to 2 cores at raised priority (one run each) | CPU time | lag p99 | arrival reads under 10 ms |
| --- | --- | --- | --- |
| 400 shards, 1,300 requests/s, 18 canaries | 152 s | 8.0 ms | 93.5% |
| **200 shards, 550 requests/s, 6 canaries** | 90 s | 2.0 ms | 99.8% |

The two changes were made together. In a profile of the larger demo, sending requests was 17% of the bench process, the emulator 33%,
and the Go scheduler's wake-ups 45%. The 18 canaries made 72 writes a second, about as many as the scenario.
