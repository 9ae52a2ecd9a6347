# A pause of 0.8 s reordered the writes of an ioredis Cluster

Status: open

**Found by** an independent check of the fixes for cluster clients (a model).

**Symptom.** With `slotsRefreshInterval`, the earlier of two acknowledged writes won in up to 50 of 400 keys.

**Cause.** `CLUSTER SLOTS` names a substitute after 600 ms of silence, and a resumed node refuses waiting writes only after a pause of 1 s.

**Fix.** None yet. This is a case of [two connections without a common order](bug-node_redis_reorders_writes_after_short_pause.md). A lower limit would have to
be 600 ms less one heartbeat interval, and would refuse writes at brief stalls. A later substitute would break the documented 600 ms. Neither was tried.

**Test.** `test/knownbugs/testdata/slot_map_names_substitute_before_pause_limit.py`, which is expected to fail.

**Cost.** None.
