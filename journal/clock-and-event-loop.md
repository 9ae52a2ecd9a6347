# Clock, event loop and garbage collection

All figures are from a shared 32-vCPU KVM guest (AMD EPYC), Go 1.26.

## A clock that counts suspension

A lease must expire while its holder's machine is suspended, and every local read checks a lease. Go's monotonic clock
is `CLOCK_MONOTONIC`, which stops during suspension.

| Option | ns per reading | Verdict |
| --- | --- | --- |
| `clock_gettime(CLOCK_BOOTTIME)` as a system call | 396 | Correct, but a large share of a cached read. |
| The same through the vDSO | not built | Needs cgo, or assembly against the runtime's internals. |
| `CLOCK_MONOTONIC` plus an offset that a goroutine refreshes | not built | Unsafe: a read just after a resume beats the refresh. |
| `CLOCK_MONOTONIC` plus an offset, measured again when the wall clock has jumped | 87 | Chosen. |

The kernel adds a suspension to the wall clock and to `CLOCK_BOOTTIME` together, and `time.Now` reads the wall clock and
`CLOCK_MONOTONIC` in user space. A change of over 200 µs in their difference triggers the system call, so a step of the wall clock
costs one call and changes nothing. A suspension goes unnoticed only if a step cancels it to within 200 µs between two
readings. The logic is tested with simulated clocks; no machine was really suspended. A hypervisor that freezes a guest
and hides that from all its clocks defeats every option. With clock faults enabled, a reading costs 96 ns. One run each.

## Order within an iteration

Posted callbacks run first, then the timers that were due before those were collected, then deferred callbacks. So a timeout
never overtakes a reply that was already posted. After SIGSTOP that is not enough: the replies are still in the sockets
when the loop wakes. So after a gap of over 100 ms, timers wait 10 ms, but never twice in a row, which would starve them
under overload. Safety does not depend on this, because leases compare clock readings and use no timers.

At most 256 timers and three rounds of deferred callbacks run per iteration. Running deferred callbacks until none is
left would let one that defers itself block all messages. A job's round trip through a worker takes 0.83 µs and no allocation.

## Garbage collection

A node with few shards has a small live heap, and under writes its allocation
rate is high. With `GOGC=100` it collects many times a second. A fixed higher `GOGC` would multiply a large node's memory
too, so the node sets the percentage after each cycle: the heap may double, and may always grow by 128 MiB.

Leader with `GOMAXPROCS=2`, 100,000 pipelined SETs of 300 bytes beside 20,000 GETs, three alternating runs, load average 60:

| | Collections | CPU s | SET/s | GET p99 ms | Resident MB |
| --- | --- | --- | --- | --- | --- |
| `GOGC=100` | 83, 84, 83 | 6.35, 6.25, 6.03 | 20,500; 22,400; 21,200 | 3.1, 3.7, 3.6 | 110 |
| 128 MiB floor | 4, 4, 4 | 5.69, 5.64, 5.31 | 22,100; 24,100; 22,000 | 3.3, 2.6, 3.1 | 233 |

It saves 11% of the CPU for 123 MB. I expected a clear gain in the read tail, but on this busy machine it is within the noise.
