# Peer transport

## Problem

Every protocol message crosses the transport, so its cost counts in the work per core. It also decides how soon traffic
resumes after a partition: TCP's retransmission backoff leaves a connection silent for about as long as the partition
lasted, and then delivers everything stale that it held.

All figures are from a shared 32-vCPU KVM guest (AMD EPYC), Go 1.26, on loopback.

## Design, and what was rejected

- **Own framing on TCP, not gRPC or HTTP/2.** One multiplexed connection would queue heartbeats behind bulk data, and
  neither tells the sender which bytes have arrived. Neither was measured here. A frame adds 6 or 7 bytes to a small
  message, 4 of them a CRC-32C, because TCP's checksum is too weak for terabytes a day.
- **One direction per connection.** With shared connections, both ends can dial at once and one must lose. The price
  is that a reply cannot carry the acknowledgement.
- **Frames follow the hello at once,** and the acceptor checks the expected node id before it delivers any. That saves a
  round trip on each lazy dial. It also keeps a one-way partition one-way in the emulator, which is the harder case for leases.
- **Acknowledgements are byte counts,** sent after 200 ms (300 ms for heartbeats) or 128 KiB. They give `QueuedBytes`,
  and they detect a dead connection: no acknowledgement for 1 s plus two round trips. `TCP_USER_TIMEOUT` would do the second
  job without traffic, but it is Linux only and does not see through a proxy. A receiver whose loop is busy sends empty
  acknowledgements, so overload does not look like a dead connection and cause resends.
- **A dial is hedged every 400 ms and abandoned after 2 s,** with its queue. The kernel retries a SYN after 1 s, then 3 s.

## Wrong guess: writing from the event loop

I expected a nonblocking `write` on the loop to save the wake-up of a writer goroutine, and built it (commit "Add the
production event loop, clock and peer transport"). `BenchmarkEcho`, 300 bytes, two nodes in one process with 4 threads,
three alternating runs, load average 4:

| Writer | 1 in flight: µs per round trip | CPU µs | 64 in flight: µs per round trip | CPU µs |
| --- | --- | --- | --- | --- |
| loop | 83.5, 77.9, 84.5 | 131, 122, 130 | 3.22, 3.25, 3.20 | 5.4, 5.2, 5.3 |
| goroutine | 84.8, 80.3, 84.1 | 132, 125, 124 | 3.06, 3.00, 3.42 | 5.2, 4.8, 5.3 |

There was no difference, so it was removed. `strace -c` of the first variant shows why: one round trip takes 2.2 `write`
and 4.3 `read` calls (half of them `EAGAIN`), but 4.6 `epoll_pwait` and 6 `futex` calls. Waking idle threads dominates,
and the socket's wake-up has already started one. Batching is what pays: 64 messages in flight cost 24 times less CPU each.
I did not try to avoid the `EAGAIN` reads.

## Recovery after a silent partition

Time from the heal until the first message sent after it arrives, with one message every 250 ms. 20 partitions of
different lengths per cell, median and maximum:

| Partition | 70 ms round trip | 250 ms round trip |
| --- | --- | --- |
| 4 to 6 s | 0.31 s, 0.48 s | 0.59 s, 0.77 s |
| 0.3 to 1.25 s | 0.61 s, 1.06 s | 1.13 s, 1.58 s |
| 4 to 6 s, acknowledgements only | 0.21 s, 0.34 s | 0.27 s, 0.54 s |

Short partitions are the worst case, because the sender has not noticed yet. The emulator is harsher there than real TCP,
which would retransmit. A shorter timeout would reset healthy connections on a full link, where an acknowledgement can take
three round trips. Not built: dialing a second connection on suspicion, and keeping whichever answers first.

## Heartbeats

Their class is the exception to two decisions above: the loop writes it, and its acknowledgements mostly travel with the
heartbeats in the other direction. [idle-cpu.md](idle-cpu.md) says why.

## Small messages of the other classes

The wrong guess above holds for a stream of large batches. A node of a large cluster sends few, small ones, and pays for wake-ups. Six nodes with delays, each with 2 processors and 20
writes a second, on a busy machine; per node and second, two to four runs of 10 s:

| | Context switches | Of those, the runtime's monitor thread | CPU |
| --- | --- | --- | --- |
| Before | 2,200 to 2,350 | 1,150 to 1,280 | 14.7% to 18.8% |
| Up to 16 KiB written by the loop and delivered by the reader, raw system calls, acknowledgements after 200 ms | 1,610 to 1,710 | 730 to 850 | 12.6% to 15.0% |

In each adjacent pair of runs CPU time fell by 14% to 22%. The later acknowledgements alone save 7% of the switches and of the writes (three pairs, 6 processors). They also let a connection
fail after a stall of 0.8 s instead of 0.95 s. The other parts were not measured apart. Pipelined SETs, with the generator on the servers' six cores, alternating, took 130, 136 and 153 µs of CPU before, and 109, 107 and 122 after.

The monitor thread polls every 20 µs plus the kernel's timer slack. A slack of 1 ms for the process (`/proc/self/timerslack_ns`) gave 1,130 switches and 11.4%, against 1,650 and 14.6%, in one pair of runs.
A node does not set it: an unprivileged process can do that for the monitor thread only before `exec`, it delays every timer, and its effect on latency was not measured.
