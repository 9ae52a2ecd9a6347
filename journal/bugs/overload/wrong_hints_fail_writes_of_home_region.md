# Hints for users who never came made 30% of the home region's writes fail

Status: fixed

**Found by** an independent check of congestion (a model), on real processes.

**Symptom.** Tokyo led 4,000 shards of 1 KB on links of 2 Mbit/s. After hints had announced readers in frankfurt, 30% of its writes failed with `UNKNOWN`, and a node lease expired every 3 s.

**Cause.** Invitations, caches, requests for copies and the additions of learners had no budget, and sent 350 KB/s on a link of 250. Acknowledgements and revocations waited behind them, while heartbeats on their own connection stayed timely.

**Fix.** All of those are charged to [a budget per peer](../../message-budget.md), which follows the queue of the replication connection.

**Test.** `TestWaveOfNewReadersFailsNoWrite`, with and without `link_mbit_s`. On real processes, 0 of 4,978 writes fail.

**Cost.** On those links, the hinted shards get their learners at about 100 a second.
