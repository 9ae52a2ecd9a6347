# Splitting `multiraft.Host`

**Problem.** `Host` had 237 methods in 43 files, and each could change any of its 27 fields. Parallel partitions, a change feed and client tracking would all have added to it.

| New owner | State | What it needs of the host |
| --- | --- | --- |
| `peerlink.Set` | Batches, echoes, resync queues, backlog pacers, refused grants | Six callbacks |
| `logwriter.Writer` | Queued log writes, deferred acknowledgments | Four callbacks |
| `apply.Scheduler` | Apply and read-ahead queues, and a `ShardState` in each group | Two callbacks |
| `readjob.Runner` | The memory bound of reads on workers | A `Source` per call |
| `leasecache.Manager` | Caches, fills, prefill | Five callbacks, and the partition's `Environment` |
| `multiraft.Partition` | Groups, their `Environment`, dirty and background lists, wake-ups, the pass after a liveness event | `groupHandler` |

`replica.Environment` now consists of the constant `NodeView`, the shared `NodeLimits` and the partition's own fields. `eventloop.EventClock` gives all parts the time of the current event.

## Choices

- **Jobs carry their group as a type parameter.** A shard id would cost a map lookup per job, and could name a later replica of the same shard.
- **Read jobs have their own package,** instead of joining `apply`, because the caches use them too.
- **`Host` embeds its one `Partition`.** The partition cannot reach the host, except through `groupHandler`. With several, each use of a promoted field must choose one, and the compiler lists those.
- **`Host` still forwards five methods** for interfaces of `control` and `shard` that also need its own: `ConfirmLink`, `HasRecentQueue`, `OfferPush`, `EraseCache` and `HasCachedRecords`. So does `MeasureLongestApply`.

## Checks

`scripts/compare-fingerprints.sh` found equal fingerprints after each of the first four moves (200 seeds), and between the first and the last (1,000 seeds). All 35 lines of `BenchmarkFlowControl` were equal before and after the split.

**Still in `Host`:** the creation and destruction of replicas, holds, orphans, learner logs, maintenance, names, totals and `TryRead`.
