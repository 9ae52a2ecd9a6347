# CPU time per operation

**Goal.** Per core: 4 times etcd's linearizable GETs, 2 times Kvrocks's pipelined GETs, 2 times etcd's replicated SETs.
`benchmarks/peers` measures all of them with one load generator. [first-release-results.md](first-release-results.md) has the later figures.

**Measuring.** On a shared machine one binary gave 135 to 192 µs per SET, so nothing could be learned there. The figures
below come from otherwise idle virtual machines. Even on those, a SET costs about 15% more in a 15 s run than in a 10 s
run, so only runs of equal length are compared.

## Reads

A profile of pipelined GETs had 68% in Pebble's `Get`, with all data in its block cache. So a cache of single records now
sits in front of Pebble. It was `fastcache` at first, which keeps its values outside the garbage-collected heap. The hard
part is ours: a key leaves the cache before its batch commits, and a fill that raced with a commit is discarded.

| CPU µs per operation, 32 idle cores, alternating | `baseline` (3 runs) | with the cache (2 runs) |
| --- | --- | --- |
| GET | 27.4 to 29.6 | 22.3 to 23.7 |
| GET, pipeline of 16 | 7.3 to 9.0 | 3.4 to 3.8 |

A third run of the new version ended with an error while etcd was being measured, and its message was not kept.

Kvrocks needs 5.4 to 6.1 µs, so the pipelined target of half that was missed. The profile was 25% system calls, 24% the
cache lookup, 10% finding the shard by name and 4% clock readings: mostly misses of the processor's cache.

### Pipelined reads

CPU µs per GET in a pipeline of 16, on 18 cores of a machine whose other 14 were overloaded. That makes every figure
higher than above, Kvrocks's too. Each row is one run of 3 s, all within 70 s, and includes the kept rows above it.

| Change | µs | Kept |
| --- | --- | --- |
| Kvrocks | 6.91 | |
| before | 4.23 | |
| An own table instead of `fastcache`: one index line and the entry, on huge pages, with no shared counters | 3.67 | yes |
| A table with linear probing instead of a `sync.Map` of shard names | 3.64 | yes: 10% of the profile became 5%, and it is smaller |
| Replies by raw system calls, and one clock reading per read instead of two | 2.88 | yes |
| Allocating the shard's name instead of looking it up in a cache of names | 2.66 | no |
| Prefetching the records of the next 16 commands, instead of the row above | 2.92 | no |

That is 2.4 times Kvrocks's work per core. Three alternating runs of the final code, 45 minutes later, gave 4.58, 4.76 and
6.14 µs before, and 3.44, 3.44 and 3.81 µs after. They have no figure for Kvrocks; at the earlier ratio it would be 2.2 times.

- **Raw system calls** probably gained most of their row. A write to a socket takes long enough for the runtime's
  monitor to hand the processor to another thread. Reads stay ordinary calls: they wake that monitor, without which a long
  command would not be preempted. The two changes of the row were not measured apart, and a write buffer arrived with them.
- **The allocation** is faster than the three cache misses that avoid it. I left it out: the gain rests on one run, and a
  node that only reads would then collect garbage, which [hurts the slowest reads](read-latency.md).
- **Prefetching** was my best guess, and gained nothing. It took the table's lookup from 10% of the profile to 1%, but
  parsing and hashing each key twice, and the misses that it only moved, probably cost as much.
- **One clock reading for a whole pipeline** would save under 2%, and was not built. It is also unsafe as it stands: a
  write earlier in the pipeline can finish at another node after that reading, while this process is paused.
- **The read that returns `EAGAIN`** is about 3%. Go's poller forgets a readiness event at the start of each call, so
  waiting without reading first can hang. Avoiding it needs an own `epoll` loop.

### Preloading the whole pipeline

The prefetching above covered only the record. But 30% of the profile was the misses before it: the interned name, the table of
names, the group, its gate, its lease and the demand counter. Now the connection peeks at up to 32 buffered commands, and each layer
loads one level of pointers for all of them. The gate holds the one support that usually proves the lease (33a5c76). The demand counter is a flat table (42d02b3).

CPU µs per GET, on 8 cores of a shared machine:

| Servers, load generator | Method | before | 33a5c76 | 42d02b3 | Kvrocks |
| --- | --- | --- | --- | --- | --- |
| 1 core each, 5 cores | 3 alternating runs of 3 s | 2.59, 3.73, 3.14 | 2.61, 3.20, 3.14 | 2.55, 3.05, 2.43 | 8.58, 4.28, 8.13 |
| the same | turns of 0.9 s | 4.06 | 3.37 | | 11.8 |
| the same | median of 9 alternating runs of 0.7 s | 3.03 | | 3.07 | 9.99 |
| 2 cores each, 2 cores | turns of 0.9 s | 5.23 | 5.23 | | 10.0 |
| the same | median of 9 alternating runs of 0.7 s | 5.00 | | 4.66 | 8.96 |
| the same | 2 alternating runs of 4 s | 5.10, 5.04 | | | 6.73, 7.60 |

**The gain is about 8% on average, and within the noise of any one series.** I expected 25%: loading takes 23% of the profile itself.
The share of system calls, whose work is unchanged, rose from 26.6% to 29.6%, which agrees with 10%.

Kvrocks had two cores in every row. **A load generator on 2 cores does not saturate three servers of sunkv,** which then pay for
sleeping and waking, and reach 1.3 to 1.9 times Kvrocks. Saturated on one core each, they reached about 3 times, except in one run at 1.4.

## Writes

See write-cost.md.

## On an idle machine

Three alternating runs at 1aae78d gave 2.95, 2.84 and 2.98 µs per pipelined GET, and Kvrocks 4.54, 6.06 and 5.90: 1.54, 2.13 and 1.98 times.
So the 2.4 and 3 times above came from a busy machine, on which Kvrocks slowed more. SET took 57.1, 54.8 and 53.2 µs, and etcd 127, 131 and 132.
