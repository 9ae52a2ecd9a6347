# Concurrent creations miss the bound after the catalog's failover

Status: open

**Found by** a simulator sweep (a model): seed 8500002469.

**Symptom.** The catalog's leader lost its outgoing links while about 20 shards were being created. One first write had not succeeded after 5 s. Nothing was lost.

**Cause.** The new leader served after 2.2 s, but refused some creations as overloaded. That seed has a write window of 1 KiB, which is the likely reason. The shard's record then arrived after 4.1 s, too late for its election and write.

Seeds 6700016081 and 6600017531 at `cfc591dd` have that window too. In the trace of the first, it admits six records per commit, so the queue takes 2 s. Only tests set so small a window; the product's is at least 32 KiB.

**Fix.** None. A longer timeout for a creation's first call did not speed up the test below. Exempting the catalog from the configured window would only weaken the tests.

**Test.** `TestManyFirstWritesAfterCatalogFailover` is expected to fail. Its 320 creations take 5.7 s with a write window of 1 KiB, or 4.4 s if no leader fails. With the default window and the failover, they take 2.1 s.
