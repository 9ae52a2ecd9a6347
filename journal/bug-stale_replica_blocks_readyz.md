# Stale replica blocks readyz

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** A region is lost and repaired. While it is away, the two other former voters of a shard get new disks one at a time (the script), or are replaced
by add and `node remove` (seen too). The region returns. Its old replica stays a voter without a leader: `/readyz` is 503 (`shard "s" has no leader`) on it and
on another node that restarts later, `status` says `shards_leaderless ... see sunkv recover`, and `recover` says that nothing needs recovery. The shard itself
serves. A random schedule of documented procedures under load also reached this state, with 10 shards. Removing the returned node ended it.

**Cause.** A replica learns of its removal only from members of its own stored configuration or their tombstones (`multiraft/lifecycle.go:236`). Those ids are
gone. Nothing asks the shard's current leader, although the router on the same node finds it.

**Same mistake.** From the code, a stale learner would stay too.

**Proposed fix, not checked.** A replica that has had no leader for some time resolves the shard, as the redundancy checker does for orphans, and removes itself
if a later configuration omits it.

**Test.** `test/knownbugs/testdata/stale_replica_blocks_readyz.py`, which is expected to fail. No fix has been attempted.
