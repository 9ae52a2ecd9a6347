# Timer slack, asynchronous syncs, and two savings per SET

**Problem.** At the [production rate](production-rate.md) a leader used 0.64 cores, against a target of 0.5. SET reached 1.9 times etcd's work per core, against 2.
**The leader now uses 14% less, and still misses its target. A SET costs 5% less.**

A profile of the leader that includes the kernel: replies' system calls 18%, the scheduler 14%, the log's writes and syncs 13%, the runtime's monitor thread 10%,
reading requests 5%, and running reads 8%. Each sync wakes the monitor, which then sleeps for 20 µs plus the default timer slack of 50 µs, about five times.

## Production rate

All variants ran at once on an idle machine with 32 AMD EPYC cores, and got the load in turns, in random order. Means of 7 turns of 1 s.
The latency is the mean of the fastest 95% of the writes.

| Variant | CPU µs per request, all replicas | Kernel workers, in addition | Leader's cores | Write latency, ms |
| --- | --- | --- | --- | --- |
| Before | 196 | 11 | 0.67 | 2.21 |
| **Timer slack of 0.5 ms** | 170 | 11 | 0.59 | 2.07 |
| **Of 2 ms** | 166 | 11 | 0.57 | 2.27 |
| Syncs through `io_submit` and an eventfd | 156 | 38 | 0.56 | 2.20 |
| That, and a slack of 0.5 ms | 144 | 36 | 0.51 | 2.09 |
| `O_DIRECT` and `O_DSYNC`, and that slack | 169 | 11 | 0.59 | 2.14 |
| `O_DIRECT` through `io_submit` | 150 | 24 | 0.53 | 1.97 |
| That, and that slack | 148 | 24 | 0.52 | 2.08 |

- **`io_submit` almost meets the target, but only by accounting.** Its syncs run in kernel workers. With the slack, the sum is 181 µs with it and without.
- **Direct writes through it** save another 5%, which is within the noise. And the profile showed the sync of the inode inside `io_submit`, where a stalled disk would block a garbage collection.
- `GODEBUG=schedtrace` also keeps the monitor from restarting its fast polls, by my reading of the runtime. It needs a second `exec`, and was not tried.

I chose 1 ms. In 24 turns of 0.5 s, a request went from 212 to 180 µs, the leader from 0.72 to 0.62 cores, and a write from 2.39 to 2.25 ms. All 24 turns were cheaper.
Go can set the slack of all threads only without cgo, so the systemd unit sets it too.

## Zero-filled pages of the log

They [had no clear gain](third-sync.md), so both series also ran without them. A write then took 2.37 instead of 2.21 ms, and 2.48 instead of 2.25 ms.
CPU time was equal in the first series, and 186 instead of 180 µs in the second. With the four earlier pairs, all six comparisons have the same sign. They stay.

## SET at saturation

Two changes came from a profile. Every event read the replica's quarantine from its configuration, at two cache misses: 2.1% of the samples.
Every version of a key took new memory in the record cache: 2.4%, mostly page faults. Both left the top of the profile. They were not timed apart.

| Change | CPU µs per SET, 26 turns of 0.7 s | Kept |
| --- | --- | --- |
| Before | 78.5 | |
| Those two, and the slack | 74.6, and less in 18 turns | yes |
| Followers also apply up to 128 entries at once, instead of 28 | 76.8 | no |

The second row also lacked the zero-filled pages, which such large syncs do not use. In 8 turns, single turns ranged from 54 to 118 µs, and no variant
of the first table differed from 73 by more than that noise: slack 76, `io_submit` 69 and 2 more in kernel workers, direct writes 72 and 78.
