# New learner backlog floods link

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** Links of 10 Mbit/s, with the correct `link_mbit_s`. A 15 MB shard that takes 3.9 Mbit/s of writes returns to an outdated retained copy in
frankfurt.

**Symptom.** The pass is paced and harmless. When it ends, the leader sends all entries since its snapshot at once. The link tokyo/frankfurt is blocked for
seconds: writes of an unrelated shard get UNKNOWN or take over a second, and that shard's reader in frankfurt loses its lease. A first copy of a 30 MB shard
showed it too.

**Cause.** After a catch-up, Raft sends up to `maxInflightBytes` (internal/replication/replica/replica.go) in the replication class, outside the bulk budget and
the write window. The pacing of resync.go applies only to a follower that has been silent (`pauseIfSilent`).

**Proposed fix, not checked.** Set `resync.isPaused` for a follower that installs a state, so that its backlog goes through the resync queue.

**Test.** `test/knownbugs/testdata/new_learner_backlog_floods_link.py`, which is expected to fail. No fix has been attempted.
