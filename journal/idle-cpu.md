# CPU time of an idle node

**Goal.** Under 2% of a core. A node used 3.5% to 6.6% with 5 peers on separate machines, and the profile was thread
wake-ups ([scale.md](scale.md)).

**Fewer wake-ups per packet met it with 5 peers, but not with 11.** [Fewer packets](#paired-heartbeats) followed. One machine with 18 free virtual cores, link delays, a real disk and one
shard, 8 s per run. Figures are the mean of the nodes, in percent of a core.

| Peers | Before | After |
| --- | --- | --- |
| 11 (three alternating runs) | 5.85, 5.64, 5.56 | 2.31, 2.43, 2.53 |
| 5 (one run) | 4.08 | 1.77 |

It was not repeated on separate machines, nor with 50,000 replicas. The figure before the change, at 5 peers, is within
the range of the separate machines.

## What woke the node

CPU percentages on busy cores are useless for this: a core that never sleeps wakes a thread for half the price. One
binary gave 4.9% and 2.2%. So I counted context switches, and read `perf trace` of one node line by line.

| Finding | Change |
| --- | --- |
| 33% of the profile was the runtime's monitor thread. Every ordinary system call wakes it, and it then polls every 20 µs. | Liveness connections use raw system calls (`internal/socket`). |
| Reader, loop and writer are three goroutines, and readying one wakes a second thread. | The reader runs the callback if the loop is waiting (`Loop.Dispatch`), and the loop writes the answer. |
| Resetting a runtime timer wakes a second thread, and a postponed timer still wakes the process at its former time. | A working connection has no timer. One refresh on the loop sets a deadline only when it is near, so a dead connection is detected as early as before. |
| An acknowledgement was a packet of its own, on the other connection. | It is a frame beside the heartbeat, unless that connection has made no progress for 400 ms. |
| The expiry timer fired between heartbeats and found nothing. | Each heartbeat round checks the expiries, which postpones it. |
| Pebble's compaction scheduler has a 100 ms ticker. | The scheduler runs without it, and checks after each flush. |

Context switches per node and second, with 6 peers, on busy cores. Each row is one run and includes the rows above.

| Version | Switches |
| --- | --- |
| before | 553, 674, 661 |
| raw calls, dispatch, expiry check, timers postponed once per round | 228 |
| no timers (load average 88) | 278 |
| acknowledgements as frames | 198 |

The first three changes were not measured apart, nor was Pebble's ticker. Removing the timers shows no gain above this
noise, but the trace had their wake-ups before and not after.

[transport.md](transport.md) found no gain in writing from the loop. That was under load, and with the other wake-ups in
place: a second thread was awake anyway.

## Paired heartbeats

About 70% of the remaining profile was the eight packets a second that each peer sends, at 170 to 200 µs each: one thread
wakes on cold caches. No single function stood out.

| Option | Packets per round and pair | Cost |
| --- | --- | --- |
| Independent heartbeats | 4 | |
| A heartbeat sent with the response | 3 | None. It is the fallback when the round trip exceeds 250 ms. |
| Every response waits for the responder's next heartbeat | 2 | Up to 250 ms of both leases' tolerance: 600 ms would remain on the longest link. Not built. |
| One node replies at once with its own heartbeat, and the other holds the response to that | 2 | One lease is as old as on a link of 250 ms. **Kept, for idle nodes only.** |
| The same, with the promise extended by the time held | 2 | Failover up to 250 ms later, and a new safety argument. Not built. |

Beacons and the transport's acknowledgements follow the heartbeat, or they would be packets of their own. A response
states how long it was held, so round trip times stay right. A node with log writes or staging does not pair, so the link
budget sees a queue as early as before.

My first version sent a held response early when another heartbeat arrived. Responses were then up to 480 ms apart
while pairing began, close to the 600 ms that mean silence. A test of the intervals found it.

Worst cases over 600 seeds in virtual time, with faults in one direction or both, unpaired / paired:

| Milliseconds, by round trip | 60 ms | 150 ms | 249 ms |
| --- | --- | --- | --- |
| Interruption that a lease outlasts | 1,040 / 850 | 950 / 850 | 850 / 850 |
| Sudden lasting delay that a lease outlasts | 740 / 695 | 650 / 650 | 676 / 601 |
| Either, before a peer is unresponsive | 350 / 350 | 350 / 350 | 350 / 350 |
| Either, before a promise ends | 1,250 / 1,250 | 1,250 / 1,250 | 1,250 / 1,250 |
| From one-way loss until both promises have ended | 2,000 / 2,130 | 2,000 / 2,250 | 2,250 / 2,340 |

A crash is detected as early as before. `go test ./internal/liveness -run Outage -v` repeats the first row.

| 11 peers, 12 processes on 6 cores of an overloaded machine | Before | After |
| --- | --- | --- |
| One shard, three alternating runs of 11 s | 2.03, 1.95, 2.43 | 1.60, 1.66, 1.82 |
| One shard, 15 s, pairing alone | 2.48 | 1.91 |
| 17,000 to 58,000 replicas per node, 6 minutes, profiled for 20 s of them | | 1.87; the highest node 2.06 |

In the first row, the new binary has other changes too, and the cores were busier during its runs, which makes wake-ups cheaper.
**The mean meets the target, with little margin, and single nodes exceed it.** In a sample of 20 s, the node with 58,000
replicas was within the others' range of 1.66 to 1.90. An idle node allocates 56 KB/s, so with 50,000 replicas it collects about every 80 minutes, for 0.6 s: 0.01% of a core.

With 2 peers and 50,000 replicas, one run of 15 s gave 1.0%, 5.7 KB per replica, and service 6.9 s after a restart.

Placement also visited every member four times a second. It now does so only after a change. That matters with hundreds of nodes, and was not measured.

## Tried and dropped

The round's own timer is now about 40% of the profile: the monitor thread polls while it runs, and the disk guard's sync passes through three goroutines.

- **A timerfd for the round**, so that no runtime timer wakes the monitor thread: 13% fewer context switches and 4% less
  CPU time in one run beside the old binary. With two preallocated slices and a shortcut in the router, three runs gave 1.46, 1.70 and 1.78, against the 1.60, 1.66 and 1.82
  above. That is noise, and preemption would have been up to 1 s late.

## Not built

- One sync a second while all peers are paired might save a fifth. But the four syncs bound an undetected rollback.
- Reading a reply only at the next round would save half of the remaining wake-ups. Round trips would need the kernel's
  receive times, and promises would end up to 250 ms later.
- Rounds aligned by wall clock would make the heartbeats of one region arrive together. Processes on one machine already share a clock, so it cannot be measured here.
