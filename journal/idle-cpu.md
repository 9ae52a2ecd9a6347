# CPU time of an idle node

**Goal.** Under 2% of a core. A node used 3.5% to 6.6% with 5 peers on separate machines, and the profile was thread
wake-ups ([scale.md](scale.md)).

**Result: met with 5 peers, missed with 11.** One machine with 18 free virtual cores, link delays, a real disk and one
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

## What remains

Most of the profile is now the eight packets a second that each peer sends, each handled by one thread on cold caches.
No single function stands out.

- **A response that waits for the responder's next heartbeat** would halve the packets, and should meet the target at 11
  peers. Not built: it takes up to 250 ms from the time by which a lease outlasts a delay.
- **A heartbeat sent with the response** would save a quarter. The disk guard's beacons would have to follow the same
  schedule. Not built.
- The disk guard's four syncs a second stay, since they bound an undetected rollback.
