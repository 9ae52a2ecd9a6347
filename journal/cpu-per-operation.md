# CPU time per operation

**Goal.** Per core: 4 times etcd's linearizable GETs, 2 times Kvrocks's pipelined GETs, 2 times etcd's replicated SETs.
`benchmarks/peers` measures all of them with one load generator. docs/performance.md has the current figures.

**Measuring.** On a shared machine one binary gave 135 to 192 µs per SET, so nothing could be learned there. The figures
below come from otherwise idle virtual machines. Even on those, a SET costs about 15% more in a 15 s run than in a 10 s
run, so only runs of equal length are compared.

## Reads

A profile of pipelined GETs had 68% in Pebble's `Get`, with all data in its block cache. So a cache of single records now
sits in front of Pebble. It is `fastcache`, which keeps its values outside the garbage-collected heap. The hard part is
ours: a key leaves the cache before its batch commits, and a fill that raced with a commit is discarded.

| CPU µs per operation, 32 idle cores, alternating | `baseline` (3 runs) | with the cache (2 runs) |
| --- | --- | --- |
| GET | 27.4 to 29.6 | 22.3 to 23.7 |
| GET, pipeline of 16 | 7.3 to 9.0 | 3.4 to 3.8 |

A third run of the new version ended with an error while etcd was being measured, and its message was not kept.

Kvrocks needs 5.4 to 6.1 µs, so the pipelined target of half that is missed. What remains is 30% system calls, 23% the
cache lookup (three cache misses), 5% clock readings and 9% finding the shard by name. Go's poller reads once more than
Valkey's event loop does, to get `EAGAIN`. Not tried: an own `epoll` loop, and one lease check for a run of pipelined reads.

## Writes

See write-cost.md.
