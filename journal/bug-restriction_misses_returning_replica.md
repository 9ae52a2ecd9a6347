# A returning node keeps its replica of a restricted shard, and stays unready, if the former voters are gone

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** tokyo-1 is stopped. `shard restrict --wait` moves the shard to three other regions. The two other former voters leave with `node remove`. tokyo-1
returns.

**Symptom.** After 90 s the value is still in its files, `shard copies` lists a replica in tokyo, its `/readyz` is 503, and `status` says degraded
(`shards_leaderless ... see sunkv recover`) about a healthy shard. Reads are correct.

**Cause.** internal/control/lifecycle/deletion.go:82 only waits while a replica exists. The replica learns of its removal only from the members of its own
outdated configuration (internal/replication/replica/removal.go:22 `queryMembership`), although the router of the same node finds the current leader.

**Same mistake (from the code).** No restriction is needed for the unready node. Any replica that was repaired away stays if its two former peers are replaced
before it returns.

**Proposed fix, not checked.** Let a leaderless replica also ask the leader that `Router.Resolve` finds, or put the current members into the notice.

**Test.** `test/knownbugs/testdata/restriction_misses_returning_replica.py`, which is expected to fail. No fix has been attempted.
