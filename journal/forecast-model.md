# The forecast model

## Problem

The planner needs, a day ahead, the probability that a shard's users are at work in a region. State must stay at a few
hundred bytes for 2 million shards. History rows are exact intervals, but live demand is a sparse sample: a quiet team
sends under ten requests a day, and its first read counts as much as a busy team's.

All numbers are from `sunkv forecast backtest` (see [forecast-backtest.md](forecast-backtest.md)). A cell `a / f` is the
percentage of missed arrival reads and of missed first reads. The inputs:

- `standard`: the 10,000-shard reference scenario, from a generator outside this repository.
- `hard`: our own preset.
- The trace: 340,337 hourly rows of commit activity, with credit to the contributors of apache/arrow, apache/iceberg,
  apache/kafka, denoland/deno, frappe/frappe, huggingface/diffusers, rails/rails, rook/rook, systemd/systemd,
  tailscale/tailscale and vitessio/vitess. Eight source weeks are folded into one.

## Options for the state

- A list of sessions has minute resolution, but intermittent users overflow it within days. Not built.
- Decayed hour-of-week averages cannot take a repeated or late import, and cannot be shifted by a clock change. They
  are the reference forecasters below.
- A learned combiner would fit our generator, and nobody could explain its decisions. Not built.
- Chosen: one bit per 15 minutes for four weeks. Setting a bit is idempotent, and any estimator can run over it.

The first estimator averaged earlier days, with weight 3 for the same weekday, over three steps. At budget 1.00 it
missed 3.4% of arrival reads on `standard`, but 33.2% on `hard`, where "same hour last week" missed 22.9% (both before
the backtest charged for reactive leases). It was replaced by attendance times shape, which missed 2.2% and 10.3% in
the same test.

## Result

Seeds 101 to 103 were not used for tuning. Hints are given.

| input | budget | same hour last week | hour-of-week average | day-type average | sunkv |
| --- | --- | --- | --- | --- | --- |
| `standard` 101 | 1.00 | 6.71 / 13.35 | 5.86 / 12.24 | 3.51 / 9.30 | 0.91 / 3.31 |
| `standard` 102 | 1.00 | 7.46 / 13.61 | 6.72 / 12.45 | 4.75 / 9.54 | 1.47 / 3.56 |
| `standard` 103 | 1.00 | 7.35 / 13.82 | 6.49 / 12.39 | 4.39 / 9.19 | 1.22 / 3.64 |
| `standard` 101 | 1.30 | 5.00 / 6.20 | 1.50 / 3.05 | 1.12 / 2.90 | 0.78 / 2.53 |
| `hard` 101 | 1.00 | 21.74 / 32.07 | 24.64 / 38.61 | 18.28 / 29.10 | 4.52 / 5.28 |
| `hard` 102 | 1.00 | 21.73 / 32.12 | 24.38 / 38.39 | 19.07 / 29.41 | 3.91 / 5.84 |
| `hard` 103 | 1.00 | 22.47 / 32.10 | 25.36 / 38.89 | 20.03 / 29.21 | 3.84 / 5.43 |
| `hard` 101 | 1.30 | 12.79 / 13.68 | 7.70 / 9.87 | 4.06 / 5.94 | 2.48 / 2.65 |
| trace | 1.00 | 73.08 / 76.31 | 69.14 / 73.25 | 64.75 / 69.74 | 59.39 / 68.39 |
| trace | 2.00 | 27.64 / 30.49 | 24.32 / 27.09 | 20.99 / 23.69 | 18.18 / 21.78 |
| `standard` 101, 12 h lead | 1.15 | 5.90 / 9.29 | 2.12 / 5.50 | 1.71 / 4.67 | 0.90 / 3.07 |
| `hard` 101, 12 h lead | 1.15 | 16.51 / 21.41 | 15.01 / 23.18 | 12.66 / 19.56 | 4.70 / 6.10 |
| trace, 12 h lead | 1.15 | 69.10 / 72.46 | 67.62 / 71.69 | **65.34 / 70.31** | 66.63 / 73.78 |

sunkv loses in two places, both on the trace. With a 12-hour lead it is behind the day-type average on arrivals. With
no lead it misses more of all reads than any reference (6.29% against 4.52% to 5.72% at budget 1.00). Part of its lead
on the synthetic inputs comes from hints (1.16% without them on `standard` 101) and from steps of 15 minutes against
the references' hours.

Missed arrival reads by kind of shard, on `hard` 101 at budget 1.00. Each kind includes its ordinary home office.

| kind | same hour last week | better of the averages | sunkv |
| --- | --- | --- | --- |
| global | 16.3 | 14.1 | 1.6 |
| part-time | 19.8 | 21.3 | 5.8 |
| shifts | 38.5 | 13.3 | 2.3 |
| four-on | 30.6 | 40.7 | 4.6 |
| sunday | 13.7 | 17.3 | 1.6 |
| changed | 23.9 | 18.8 | 4.2 |
| new | 43.7 | 27.3 | 11.3 |
| bot | 4.3 | 5.0 | 1.1 |
| sparse | 14.9 | 11.5 | 5.6 |
| freelance | 55.1 | 47.4 | 39.0 |

### Thresholds for the planner

On the two replayed days of `standard`, over the three seeds:

| lease while presence is at least | lease-hours over present hours | missed arrival reads | missed first reads |
| --- | --- | --- | --- |
| 0.3 | 1.10 | 4.0 to 5.2 | 13.6 to 14.0 |
| 0.2 | 1.13 | 1.9 to 3.2 | 6.1 to 6.2 |
| 0.1 | 1.19 | 1.0 to 2.0 | 1.9 to 2.2 |
| 0.05 | 1.27 | 0.9 to 1.8 | 1.2 to 1.4 |
| 0.02 | 1.39 | 0.9 to 1.8 | 1.2 to 1.3 |

The misses stop falling at 0.05. We did not classify the rest, but travellers and the unannounced event have no
history. No forecast alone
reaches 0.5% here, so the reactive path must cover at least half, and on seed 102 three quarters, of those reads.

## What each part gains alone

`hard` 101 at budget 1.00, with one part removed, before the last two fixes below. Differences under 0.1 are noise.

| removed | missed | Brier score |
| --- | --- | --- |
| nothing | 4.62 / 5.39 | 0.0150 |
| clock changes from the region | 6.22 / 9.43 | 0.0159 |
| conditioning on today | 5.50 / 8.19 | 0.0304 |
| blur | 4.59 / 8.28 | 0.0150 |
| bridging and padding of live demand | 4.96 / 6.30 | 0.0172 |
| lag weights | 5.02 / 5.78 | 0.0152 |
| rotas | 4.88 / 5.64 | 0.0152 |
| rotas and the weekly pattern | 4.74 / 6.37 | 0.0152 |
| holidays from the region | 4.70 / 6.03 | 0.0144 |
| less trust after misses | 4.63 / 5.37 | 0.0152 |
| the region's shape as a prior | 4.65 / 5.40 | 0.0151 |
| new-habit weights | 4.57 / 5.34 | 0.0148 |

The last three gain nothing measurable here. New-habit weights were fixed (below) and then gained on the `changed`
shards of all three seeds: 4.61, 4.59 and 4.32 without them, against 4.16, 4.05 and 3.57. Trust stays because it stops
the staging of copies for a team that has left, which the backtest does not price. The region's shape stays as the only
prior for a pair with one irregular day, without evidence that it helps.

## Tuning, failures and wrong guesses

- One pass of coordinate descent over 28 constants ran on subsets: `hard` seed 21, `standard` seed 12, and some shards
  of the trace's first eight weeks. Only the blur and the grace period improved the objective by more than 3%. The first
  guess for the blur, 0.3 steps, was too narrow. We took 0.7, not the optimum of about 1, because the objective favours
  early leases, which the planner should decide, and the probabilities should stay calibrated.
- No grace for late teams scored better on office teams (0.37 against 0.46 at budget 1.00) and worse on the trace (68.5
  against 67.2). We kept 30 minutes: the planner weighs silence too, and would count it twice.
- Weakening the evidence of silence for irregular users cut missed reads on the trace from 7.96% to 6.31%, but raised
  missed arrival reads from 63.5% to 70.6%. Dropped.
- Resending at a summed difference of 0.3 steps instead of 1 gave 0.37 against 0.46 on office teams, for 2.8 against 2.5
  outlooks a day, but 10.2 against 5.1 on the trace. We took 0.5.
- New-habit weights took every week of a rotating shift for a new habit, and gave last week's hours 0.69 on Monday. A
  unit test found it. Hours that were also worked before the run no longer count as new.
- A team with four requests a day and no history was learned as four bursts at a high rate, and its noon presence stayed
  at 0.02. The bridge depends on the rate, and the rate on the bridge. Now the first ten requests bridge three hours.
- A prediction took 17.6 µs. A running sum for the region's shape and the removal of one allocation gave 10.8 µs, on a
  shared machine.
