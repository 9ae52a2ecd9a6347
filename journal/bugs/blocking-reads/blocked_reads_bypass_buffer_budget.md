# Blocked reads took gigabytes outside the buffer budget

Status: fixed

**Found by.** An independent check of limits and overload (a model).

**Symptom.** A few hundred connections with one `XREAD BLOCK 0` of 4 MB each took 3.5 to 4.6 GiB.

**Cause.** A blocked read kept a copy of its request and made two more for each renewal. Nothing counted them.

**Fix.** All renewals share one payload. `XREAD BLOCK`, also across shards, and `XTAIL` reserve its size for the whole wait. They may hold only a quarter of the budget, because a wait has no time limit.
Small ones are exempt, and bounded by the numbers of connections and of tails. With 1,000 connections the peak was 546 and 591 MiB in two runs.

**Tests.** `TestBlockedReadsCountAgainstMemoryBudget`, `TestLargeTailsCountAgainstMemoryBudget`.

**Cost.** Large blocking reads get `UNAVAILABLE` once 128 MiB of them wait.
