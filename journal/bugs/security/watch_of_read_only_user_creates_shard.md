# A read-only user created shards with `WATCH`

Status: fixed

**Found by** an independent check of access and residency (a model).

**Symptom.** With `%R~* +@read +@transaction`, `WATCH` of a new hash tag created a permanent shard.

**Cause.** `WATCH` is a read, but stores a record for a missing key, and any write creates its shard.

**Fix.** It gets `NOPERM` in a missing shard, unless the user may write one of its keys.

**Limits.** In an existing shard it still stores that record for 10 minutes, also beyond the size limit, because a full shard must accept the transactions that delete its keys.

**Test.** `TestAccessControlOnSecuredCluster`.
