# Tuning the reactive policy

## Problem

`reactive` is the baseline that the forecast must beat tenfold, so it must be as good as live demand allows. It shared the
weights of `predictive`, which take any demand without a forecast for a short visit.

## Sweep

The goal was the fewest slow arrival reads with an estimated multi-region write ratio of at most 1.5, since real runs add about 0.1.
`sunkv estimate --policy reactive --tuning JSON`, on a quarter of the shards of `standard`, seed 1. Every figure is an estimate.

| change from the shared weights | slow arrival | slow | multi-region write ratio | copies |
| --- | --- | --- | --- | --- |
| none | 10.71% | 0.79% | 1.511 | 3.168 |
| `ArrivalWeight` 40 | 9.22% | 0.44% | 1.496 | 3.201 |
| `ArrivalRateFloor` 20 | 10.25% | 0.67% | 1.504 | 3.180 |
| `WriteCostPerMs` 0.005 / 0.05 | 10.12 / 10.95% | 0.76 / 0.85% | 1.601 / 1.448 | 3.167 / 3.169 |
| `LeaseCostPerHour` 0.02 | 10.57% | 0.78% | 1.525 | 3.168 |
| `LeaseHysteresis` 3 | 10.71% | 0.79% | 1.514 | 3.168 |
| `HandoffCost` 0.5 / 8 | 10.74 / 10.25% | 0.79 / 0.77% | 1.513 / 1.557 | 3.168 |
| `SwapCost` 0.5 / 10 | 10.78 / 10.49% | 0.79% | 1.495 / 1.551 | 3.168 / 3.167 |
| `SessionHours` 1 / 8 | 12.99 / 9.89% | 1.38 / 0.54% | 1.610 / 1.451 | 3.136 / 3.194 |
| `SilenceWeight` 0.2 | 10.68% | 0.79% | 1.522 | 3.168 |
| `MinSpikeRequests` 1 | 9.97% | 0.73% | 1.507 | 3.171 |
| `WastedBytesPerRead` 200,000 | 8.41% | 0.37% | 1.360 | 3.250 |
| **A**: the last two together | 7.73% | 0.33% | 1.358 | 3.250 |
| A, and copies are free | 7.56% | 0.33% | 1.347 | 3.266 |
| A, `ArrivalWeight` 40 or 200, or lead times of 0 | 7.73% | 0.33% | 1.358 | 3.250 |
| A, `HandoffCost` 8 / 30 | 7.30 / 6.91% | 0.32 / 0.31% | 1.404 / 1.592 | 3.250 / 3.248 |

Most slow reads were still for a voter that had been swapped out the day before, which no weight prevents. So I added a rule that needs no
forecast: a region that held a lease in the last 24 hours keeps its voter.

| | slow arrival | slow | multi-region write ratio | copies |
| --- | --- | --- | --- | --- |
| A, recent holders rank after quorum partners | 6.49% | 0.28% | 1.356 | 3.255 |
| **B**: A, recent holders rank before them | 5.95% | 0.26% | 1.438 | 3.255 |
| B, `HandoffCost` 8 / 16 | 5.16 / 5.03% | 0.23% | 1.490 / 1.563 | 3.255 |
| B, `SessionHours` 8 | 5.81% | 0.25% | 1.432 | 3.263 |
| **Chosen**: B, `SessionHours` 8, `HandoffCost` 16, `LeaseCostPerHour` 0.02 | 5.03% | 0.22% | 1.496 | 3.263 |
| The same with `HandoffCost` 40 | 4.87% | 0.21% | 1.565 | 3.263 |

## Checks

| estimate, before / after | slow arrival | slow | multi-region write ratio |
| --- | --- | --- | --- |
| `standard` 2 | 11.19 / 5.11% | 0.78 / 0.21% | 1.514 / 1.517 |
| `standard` 3 | 10.18 / 4.88% | 0.74 / 0.22% | 1.502 / 1.513 |
| `wrong-forecast` 1 | 22.04 / 16.07% | 2.06 / 1.71% | 1.799 / 1.784 |

The estimator has no link queues, and the new weights copy more, so I ran `sunkv bench small --policy reactive`, seed 1, once each on a busy
machine. Arrival reads that were remote or failed fell from 24.9% to 16.2%, and errors from 558 to 0. The peak rose from 3.13 to 3.22 copies.

`reactive` now copies a small shard for one traveller's first request. A shard of 300 MB still needs demand worth 3,000 slow reads.
