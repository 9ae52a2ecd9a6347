# Copies miss their targets in the first seconds after a link halves

Status: partly fixed

**Found by** an independent check of intermittent tests (a model), which ran the tests in virtual time with other random streams.

**Symptom.** The case of 12 Mbit/s in `TestStormLeavesLiveTrafficAlone` failed on 3 of 100 streams, from 3 to 8 s after the link halved. In one, copies used 73% of the spare capacity instead of 75%. In two, write p99 was 121 and 125 ms against 105 ms without copies, where 120.75 ms are allowed.

**Cause.** One node sends most live traffic, behind a shaper with a queue per sender.

1. Its queue emptied just after the 2 s in which the estimator expects a backlog. That burst doubled the average of live traffic.
2. Beside copies, a random burst of its writes drains only at its own share. The other senders cannot yield within it.

**Fix.** Until the reports no longer include that backlog, a sample enters the average slowly, and with at most twice the average. That ends the first cause.

**Attempts.** Each row has 100 streams.

| Change | Lowest and mean share | Mean and highest p99 | Failures |
| --- | --- | --- | --- |
| None | 73%, 80.9% | 116.0, 125 ms | 3 |
| Only the slower average | just under 75%, 81.0% | 115.8, 125 ms | 3 |
| **Also the bound on a sample** | 79%, 83.2% | 116.8, 122 ms | 3 |
| Also a headroom of 56% of the live rate, instead of 48% | 77%, 81.0% | 115.9, 122 ms | 2 |

The larger headroom was not kept: it does not end the failures, and [separate machines](../../staging-storm.md) have only two to four points to give up.

A later attempt at the second cause lowered the copies' share only for 15 s after the capacity had fallen. Each row has the two measurements of 5 s on each of the seeds 10 to 150, and the last only on 10 to 69.

| Share in those 15 s | Lowest and mean share | Mean and highest p99 | Misses of the p99, and of the share |
| --- | --- | --- | --- |
| Unchanged | 80%, 82.5% | 116.7, 124 ms | 9 and 0 of 282 |
| 80% | 76%, 79.1% | 115.1, 125 ms | 3 and 0 of 282 |
| 78.5% | 75%, 77.6% | 114.7, 123 ms | 2 and 0 of 282 |
| 77% | 73%, 76.0% | 114.0, 120 ms | 0 and 4 of 120 |

None was kept. No share meets both targets on all seeds, and each takes more than three points from the copies, which separate machines lack.

**Test.** `TestLateBurstOfQueuedLiveTrafficLeavesTheBudget` failed before the fix. `TestStormKeepsWriteLatencyDuringABurstOfOneSender` is expected to fail, with 122 ms.
