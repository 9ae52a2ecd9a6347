# Concurrent creations miss the bound after the catalog's failover

Status: open

**Found by** a simulator sweep (a model): seed 8500002469.

**Symptom.** The catalog's leader lost its outgoing links while about 20 shards were being created. One first write had not succeeded after 5 s. Nothing was lost.

**Cause.** The new leader served after 2.2 s, but refused some creations as overloaded. That seed has a write window of 1 KiB, which is the likely reason. The shard's record then arrived after 4.1 s, too late for its election and write.

**Fix.** None was attempted.

**Test.** `TestManyFirstWritesAfterCatalogFailover` is expected to fail.
