# The writes that one node leads

**Goal.** Twice the writes a second of 3fe0432 over 2,100 shards, and 0.3 to 0.4 of etcd's CPU time per SET. **Both are missed: 1.6 times, and 0.49.**

**Problem.** The event loop took 70% of a saturated leader, and its top entries were first accesses to objects. Each of the five to seven
events of a round of Raft reads about 20 objects of the replica, and about 17 of the library. On this KVM guest, a chain of pointers through
240 MB took 400 and 413 ns a step on small pages, and 194 and 195 ns on huge pages.

## Each change on a busy host

`BenchmarkWrites` of `benchmarks/reads` runs several executables at once, and gives them the load in turn. These figures are medians of 3 to 6 turns
of 1.5 to 3 s, with 256 pipelines of 32 SETs, two shared cores for the leader, stores in memory, and no cgo. The load average was 60 to 220, and
one executable varied by 30%. **Differences under 10% are not resolved**, and only the figures of one row are comparable.

| Change | Leader's µs per SET, before and after | SETs a second | Kept |
| --- | --- | --- | --- |
| The heap on huge pages | 76 to 67 | 12,600 to 14,300 | yes |
| Peers, followers, the `RawNode` and the usual node lease inside their owners | 54 to 51 | 16,800 to 17,700 | yes |
| No call of Raft for a settled follower, or for the applied index after plain writes | 51 to 48 | 17,700 to 19,200 | yes |
| Preloading the replicas of a chunk | 48 to 48 | 19,200 to 18,100 | no: see below |
| Reusing the large batches of the applier | 51 to 49, and 7.0 to 5.9 KB allocated | 20,200 to 20,200 | yes |
| Preloading in the router, and no lookup of the replica to count a write | 49 to 48 | 20,200 to 21,100 | only the second |
| An intake of up to 4,096 writes, while they concern fewer than 1,024 shards | 48 to 44 | 21,100 to 23,600 | yes |
| A fixed intake of 8,192 | 79 to 73 | 11,100 to 12,000 | no: one iteration could visit 8,192 shards |
| A shard of a busy node proposes nothing while an entry is in flight | 79 to 76 | 11,100 to 10,600 | no: 2,236 writes failed |

- **Huge pages** had [gained nothing](write-cost.md) before. The runtime maps each growth of the heap anew, which probably discarded that advice. The node now
  allocates, advises and frees one large block at its start, whose addresses the heap then uses.
- **I expected the flat state and the skipped calls to save a third of the loop.** Many misses only moved: `finishCommittedLoads` left the profile, and `expireProposals` entered it.
- **A replica takes no more memory.** It grew from 1,024 to 1,152 bytes, and no longer has five objects of 192 bytes together. A cached last term did not fit.

## On an otherwise idle guest

Three runs on 32 AMD EPYC cores, with stores on disk and no cgo. Two series of `BenchmarkWrites` (4 cores for the leader, turns of 4 s) and
`peers -works SET-16 -duration 5s` ran side by side, on separate cores and one disk. No write failed.

| | 3fe0432 | 46cc48c2 | etcd |
| --- | --- | --- | --- |
| 1,000 SETs a second, 256 pipelines of 32 | 22.5, 18.6, 19.5 | 38.1, 30.3, 31.6 | |
| The same, 2,000 connections without pipelines | 13.8, 14.1, 16.4 | 22.2, 23.6, 23.2 | |
| Leader's µs per SET at 2,000 a second | 516, 495, 500 | 453, 427, 424 | |
| Leader's resident MiB after those loads | 1,787, 1,630, 1,641 | 1,700, 1,722, 1,699 | |
| `peers`, µs per SET | 99, 105, 101 | 83, 81, 60 | 147, 164, 153 |

The second series removed one change at a time, in 1,000 SETs a second:

| | 46cc48c2 | Without huge pages | Without preloading of replicas |
| --- | --- | --- | --- |
| Pipelined | 28.1, 29.0, 31.9 | 28.4, 26.3, 30.3 | 26.7, 29.9, 30.6 |
| Not pipelined | 20.0, 23.5, 22.1 | 19.4, 21.8, 19.0 | 26.3, 26.3, 23.1 |

I expected preloading to pay once the state was flat. It gained nothing, and was removed; 46cc48c2 has it. The result was not timed again.

## What remains

With preloading, the loop was 58% of the leader. Within it, the Raft library took 30%, preloading 10%, allocation 9% and the router 19%; these overlap.
The library keeps a map and three objects for each follower, clones each proposed entry by reflection, and builds two appends per commit that sunkv drops.
Delaying the leader's own acknowledgement until the first follower's would save one more visit of that state. It was not built.
Nothing here addresses the wake-ups at [low rates](production-rate.md).
