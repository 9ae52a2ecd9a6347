# redis-py's transaction() applies a write twice with the guide's configuration

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** During four crashes, about 22 of 1,870 successful calls of `transaction()` added 2 instead of 1. Valkey does the same behind a proxy that delays its replies.

**Cause.** redis-py raises `WatchError` if the connection closes during `EXEC`, and `transaction()` takes that for a conflict. The repeat has no id, so no server can recognize it.

**Fix.** The guide replaces `transaction()` with `update_value` of [`sunkv_redis_py.py`](../../../examples/frameworks/sunkv_redis_py.py), which uses `REQUIRE` and repeats a block with its `ONCE` token. `transaction()` itself still repeats writes.

**Test.** `TestGuideRecipesLoseNothingDuringFaults`, with `check_update_value.py`.

**Gap of the first module.** While no node of its region answered, a cluster client raised `RedisClusterException`, which the module did not retry. `TestGuideRecipesLoseNothingDuringFaults` showed that in one of three runs,
and killing the only node showed it at once. The module now judges that exception by its cause.
