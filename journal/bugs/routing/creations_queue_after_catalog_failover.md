# Concurrent creations miss the bound after the catalog's failover

Status: open

**Found by** a simulator sweep (a model): seed 8500002469.

**Symptom.** The catalog's leader lost its outgoing links while about 20 shards were being created. One first write had not succeeded after 5 s. Nothing was lost.

**Cause.** The new leader served after 2.2 s, but refused some creations as overloaded. That seed has a write window of 1 KiB, which is the likely reason. The shard's record then arrived after 4.1 s, too late for its election and write.

**Fix.** None was attempted.

**Test.** `TestManyFirstWritesAfterCatalogFailover` is expected to fail. Its 320 creations take 5.7 s with a write window of 1 KiB, or 4.4 s if no leader fails. With the default window and the failover, they take 2.1 s.
