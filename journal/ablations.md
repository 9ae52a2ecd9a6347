# What each part gains alone

## Read leases and several sources

`sunkv bench small`, seed 1, policy `predictive`, one run each on 18 otherwise idle AMD EPYC cores. No run had an error or a violation.
All three were built from `ccc170c`, an early version of the pacing of several sources, and stripes, with the timers of
[write-ratio.md](write-ratio.md) and the write weight 0.02. The patches are not committed:

- **No read leases:** `LeaseCostPerHour` is 1e12 in `planner.DefaultTuning`, so only the leader reads locally. It still moves ahead of its users.
- **One source:** `isUsableSource` in `internal/staging/failure.go` accepts only a shard's first voter on another node.

| | reference | no read leases | one source |
| --- | --- | --- | --- |
| Slow arrival reads | 0.364% | 0.763% | 0.424% |
| Slow reads | 0.026% | 2.207% | 0.029% |
| `ready_share` | 98.4% | 96.0% | 98.4% |
| `write_ratio` | 1.136 | 1.093 | 1.133 |
| `multi_region_write_ratio` | 1.437 | 1.258 | 1.440 |
| `stored_copies` | 3.217 | 3.223 | 3.217 |
| `wan_bytes` on day 2 | 62.5 MB | 76.2 MB | 62.8 MB |
| Staged on day 2 | 3.9 MB | 4.1 MB | 3.9 MB |
| Voter changes on day 2 | 491 | 577 | 494 |
| 127 MB of the cold wave were staged by | 23:12 | | 07:12 the next day |
| Remote reads from regions without earlier demand | 189 | 501 | 225 |

- **Read leases** cut slow reads 85-fold and halve the slow arrival reads. They cost 0.043 of the write ratio. Without them, one of two
  overlapping regions forwards its reads for hours.
- **Several sources** finish the cold wave in 5 hours of the scenario instead of 13. I expected one source to make the first morning slow, and it did not
  (0.142% against 0.148% on day 1): the wave was ordered by deadline, and still fitted. The gain in reads was only in the unannounced spike. A larger
  wave or a shorter notice would not fit one link.

## The forecast and retained copies

| part | with | without | how it was measured |
| --- | --- | --- | --- |
| Forecast: arrival reads that were remote | 0.31% | 16.2% | The reference above, against [`reactive`](reactive.md) on the same seed and a busy machine |
| Forecast: `ready_share` | 98.4% | 16.4% | The same runs |
| Retained copies: data staged on day 2 | 0.75% | 34.3% | `standard`, seed 201, on 8 cores, with `retained_share` 0.5 and 0.03 |
| Retained copies: arrival reads that were remote or waited for a write | 0.18% | 0.20% | The same runs |

Retained copies save link bytes, not slow reads, as long as a whole wave fits its links each day. A day of `small` lasts 120 s, which penalizes
`reactive`: one second is 12 minutes. [planner.md](planner.md) has estimates for the planner's smaller parts, and [baseline.md](baseline.md) the
comparison with the tag `baseline`.
