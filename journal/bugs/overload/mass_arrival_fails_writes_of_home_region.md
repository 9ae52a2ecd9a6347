# A mass arrival at small shards made 15% of the home region's writes fail

Status: fixed

**Found by** an independent check of congestion (a model), on real processes.

**Symptom.** Tokyo led 5,000 shards of 1 KB on links of 2 Mbit/s. Once frankfurt sent them 400 small reads a second, 15% of tokyo's writes failed with `UNKNOWN`, and a node lease expired every 3 s.

**Cause.** The first reads of each shard started a cache and a learner, for up to 256 shards at once. Only their records had a budget. Each new holder got its grant at once, and its acknowledgements waited in that queue.

**Fix.** Caches and steps are charged to [a budget per peer](../../message-budget.md), and a node behind a queue of 375 ms gets no new lease.

**Test.** `TestWaveOfNewReadersFailsNoWrite` and `TestNodeBehindABacklogGetsNoLease`. On real processes, 0 of 6,248 writes fail.

**Cost.** In virtual time, after 30 s, 37% of the reads are local, against 38% before. Without `link_mbit_s`, forwarded reads failed until [a later fix](arrival_on_unknown_links_fails_reads.md).
