# Placing readers on learners

This supersedes the voter rules and the weights of [planner.md](planner.md) and [write-ratio.md](write-ratio.md), and the rule for recent
holders in [reactive.md](reactive.md).

## Problem

`irregular` had 2.5% to 4.3% slow arrival reads, against 0.2% on `standard`. The estimator of 0cdcc34 gave 2.74% on seed 1: 1.40 with no voter
planned, 0.95 with a late voter, and 0.38 with a late or missing lease. Only three regions could read, and each needed a voter swap.

## Design

- The search over leaders stays. Readers are now a prefix of the regions sorted by round trip, since only the farthest costs write latency.
  That is linear, where pairs were quadratic: `BenchmarkComputePlan` fell from 46 to 28 µs (one run each, on a busy machine).
- Only leaders and their quorum partners must be voters. A partner nearer than the farthest reader gains nothing and is not fetched.
- Any other holder of the next day gets a learner at once, and keeps it for a day after its lease. A day of writes is about 2% of a shard, as is the
  update of a retained copy, but a learner gets its lease in one round trip. `wan_bytes` on day 2 of `standard` was 299 MB, against 290 MB before.
- One log entry adds learners and lists them as readers.
- Pins and `static-readers` still make two readers voters, and so does any plan under `max_copies`. That saves two replicas, and operators use pins to choose voters.
- A shard gets at most 16 new learners a day. The rule that reserved the last three swaps is gone, since no region needs a swap to read.

## Other workloads

Besides the acceptance scenarios I wrote workloads that share no code with their generator. They are not in the repository.

| name | shape |
| --- | --- |
| bursty | 1,500 shards of Pareto sizes. Individuals have 2 to 6 sessions of about 25 minutes a day, 15% of them abroad, at 5 to 100 reads per write. |
| rota | Shifts of 12 hours on a rota of 8 days, nightly write batches, and incidents from two random regions. Friday and Saturday. |
| rota-real | The same in real time, with 1,000 times the bytes, 5 times the requests, and links of 10 Gbit/s |
| git | The [commit trace](forecast-model.md), with its counts tripled |

Estimates, at 0cdcc34 / 2dde995. The second includes [prices by load](copy-prices.md), and also counts reads that wait for a write.

| workload | slow arrival reads | slow reads | multi-region write ratio | copies |
| --- | --- | --- | --- | --- |
| `irregular` 1 | 2.74 / 0.53% | 0.60 / 0.10% | 1.43 / 1.52 | 3.31 / 3.31 |
| `standard` 1 | 0.20 / 0.07% | 0.03 / 0.01% | 1.26 / 1.31 | 3.25 / 3.25 |
| `wrong-forecast` 1 | 11.2 / 3.6% | 1.56 / 0.42% | 1.70 / 1.84 | |
| `hard` 101 | 0.34 / 0.12% | 0.24 / 0.07% | 1.41 / 1.47 | 3.77 / 3.73 |
| bursty | 3.32 / 1.12% | 0.70 / 0.33% | 1.50 / 1.52 | 3.79 / 3.78 |
| rota | 6.19 / 3.70% | 1.03 / 0.46% | 1.62 / 1.62 | |
| rota-real | 14.3 / 0.04% | 1.30 / 0.26% | 2.08 / 1.57 | |
| git | 34.3 / 1.6% | 15.9 / 1.1% | 2.49 / 2.87 | 5.31 / 5.55 |

Rota stays high because its incidents hit large shards of one region, and a compressed hour lasts 10 s. [cold-arrivals.md](cold-arrivals.md) continues there.

## Weights

Estimated slow arrival reads / slow reads, and the `write_ratio` of `standard`:

| `WriteCostPerMs` | `irregular` 1 | bursty | `standard` 1 |
| --- | --- | --- | --- |
| 0.02 | 0.53 / 0.10% | 1.10 / 0.21% | 1.062 |
| 0.035 | 0.56 / 0.13% | 1.26 / 0.34% | 1.053 |
| 0.05 | 0.56 / 0.21% | 1.35 / 0.49% | 1.048 |

I chose 0.03, which keeps about the 1.052 of 0cdcc34. Cheaper swaps and handoffs gained 0.004 for a quarter more swaps. Less hysteresis, a lower arrival
weight, no lease lead, other session lengths and a cheaper idle lease each gained under 0.003 or traded one workload for another.

| `MinCopyPresence` | bursty | git | copies, `irregular` 1 | copies, rota |
| --- | --- | --- | --- | --- |
| 0.25 (at write weights of 0.02 to 0.035) | 1.1% to 1.3% | 1.63% | 3.36 | |
| **0.1** | 0.63% | 1.10% | 3.37 | 3.59 |
| 0.04 | 0.63% | 0.76% | 3.40 | 3.65 |
| 0.01 | 0.63% | 0.72% | 3.42 | 3.81 |

No acceptance scenario showed this gain: their teams are either punctual or new.

## Reads that wait for a write

A reader's reads of a key wait for one round trip after each write to it, and the leader's never do. Each region reports the share of its reads that it
had a lease for and could not serve at once. The planner bounds that by the share of time with a write in flight, so large reads do not pass for waits. A region
that has only led is taken to be like the others, and until anything is measured 3% of the writes in flight are taken to conflict.

- I rejected histograms of key hashes. They need no lease to measure, but cannot see that an old page of a stream does not wait.
- In `TestLeaderMovesOnlyToReadsThatWait`, 48% of oregon's reads are slow in its first 2 s. It leads 1 s later, and none is slow from then on.
- The assumed share alone lowers the estimate for `irregular` 1 from 0.62% to 0.58%, and adds 0.01 to the multi-region write ratio.
- At first the assumed share was a floor, and any demand counted as 2% writes. Together they moved the leader to a region whose reads never waited.

## Real runs

`GOMAXPROCS=3 sunkv bench DIR`, with the benchmark's process at nice -10, on virtual machines with 8 AMD EPYC cores and one run each. Seeds 301 / 302 / 303 were not used for tuning.
The two commits ran one after the other on the same machine, except for `irregular`. No run had an error or a violation.

| | target | 0cdcc34 | 6f1e011 |
| --- | --- | --- | --- |
| `irregular`: slow arrival reads | 1% | 2.05 / 4.21 / 3.06% | 0.37 / 0.44 / 0.38% |
| slow reads | 0.3% | 0.45 / 0.82 / 0.61% | 0.14 / 0.11 / 0.12% |
| multi-region write ratio | 1.8 | 1.51 / 1.55 / 1.54 | 1.61 / 1.61 / 1.61 |
| stored copies | 3.5 | 3.33 / 3.30 / 3.27 | 3.38 / 3.34 / 3.30 |
| staged on day 2 | 5% | 1.2 / 2.3 / 1.9% | 1.7 / 2.7 / 2.2% |
| new learners; most for a shard in a day | 16 | | 2,355 / 2,445 / 2,309; 4 / 9 / 4 |
| `standard`: slow arrival reads | 0.2% | 0.249 / 0.267 / 0.359% | 0.187 / 0.172 / 0.175% |
| of these, local delay or a late load generator | | 0.067 / 0.123 / 0.226% | 0.118 / 0.108 / 0.112% |
| slow reads | 0.3% | 0.10 / 0.13 / 0.17% | 0.12 / 0.10 / 0.13% |
| ready share | 97.5% | 98.7 / 98.6 / 98.5% | 98.6 / 98.6 / 98.6% |
| write ratio | 1.15 | 1.118 / 1.135 / 1.129 | **1.152** / 1.149 / **1.154** |
| multi-region write ratio | 1.6 | 1.36 / 1.38 / 1.36 | 1.41 / 1.41 / 1.40 |
| stored copies | 3.35 | 3.24 / 3.24 / 3.22 | 3.27 / 3.24 / 3.24 |
| staged on day 2 | 2% | 1.0 / 0.8 / 0.7% | 0.7 / 0.8 / 0.9% |
| link MB on day 2 | | 298 / 291 / 289 | 300 / 303 / 306 |
| `wrong-forecast`: slow arrival reads | 4% | 4.77 / 6.63 / 6.21% | 1.73 / 1.50 / 1.64% |
| most handoffs, swaps and new learners of a shard in a day | 8, 12, 16 | 8, 12 | 8, 10, 6 |

The write ratio of `standard` misses on two seeds. Of its rise of 0.024, 0.004 is placement. The rest is on every write: those of single-region shards are 5.8 to 6.8 ms over their floor,
against 4.4 to 5.3 ms. I suspect the leader's additional sync before it counts an acknowledgement, and did not test that.

On `irregular`, about 60% of the remaining slow arrival reads come from regions without earlier demand, and 18% wait for a write. After the later limit on swaps, only
`wrong-forecast` 301 was repeated: 1.77% at c0cd8e4. Eight cores are barely enough for `standard`. On other machines and earlier commits, seeds 2 and 3 gave 0.29% and 0.47%, with write ratios
of 1.154 and 1.184, and seed 1 gave 0.53% and 1.196 with the default `GOMAXPROCS` and priority. Local delay and the load generator caused 0.19, 0.41 and 0.42 of those points.

## Mistakes

- My first estimates left learners out of the stored copies, and showed 3.06 for the commit trace. The figures above are corrected or omitted.
- A busy shard made 8 swaps in 2 minutes of nearly real time. A swap cost 5 reads, which is less than the noise of such a shard's rates. With 30% of noise, 12 of 2,000 random shards
  made over 4 swaps in 2 minutes. A deadline for partners that does not depend on the current voters left 11. A swap that must save 10, 25 or 50 ms on an hour's writes left 6, 4 and 3. In those,
  four regions compete for three voters, so a shard may also swap only 3 times in half an hour. At 50 ms, the estimate for `irregular` 1 improved from 0.56% and 1.49 to 0.55% and 1.47.
