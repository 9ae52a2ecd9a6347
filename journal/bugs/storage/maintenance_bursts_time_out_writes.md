# Bursts of maintenance made writes time out

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes. No release had this bug.

**Symptom.** In eight shards, 50,000 keys each expired beside repeated large `MSET`s. The median write took 700 to 950 ms, and some got `UNKNOWN`.

**Cause.** The [further maintenance entries](maintenance_falls_behind_hot_shard.md) follow the writes since the last plan. A slow plan therefore enlarged the next one.

**Fix.** A node starts with eight such entries. Its limit grows by one after each plan that ends within 400 ms while the limit is reached, and halves after a slower one.

**Test.** `TestSlowMaintenanceGetsFewEntriesAtOnce` failed before the fix. In three runs of the original case, the median was 91 to 98 ms, without an error.

**Cost.** Reasoned: a node whose commits take over 400 ms deletes only about 4,000 further keys per round trip.
