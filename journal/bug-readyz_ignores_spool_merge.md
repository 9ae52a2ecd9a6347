# Readyz ignores spool merge

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** A node is stopped while one shard gets 3 GB of changes, and is started. Its `/readyz` and the next node's `/readyz/stop` answer 200. That next node
gets SIGTERM, while one client pipelines small `SET`s.

**Symptom.** Writes fail with `UNKNOWN` and `UNAVAILABLE` for 10, 11, 14 and (with 4 GB) 26 s, on a busy machine.

**Cause.** The voter acknowledges the state once `PrepareInstall` is durable, before `mergeSpool` runs. `isCaughtUp`
(internal/replication/replica/leader.go:183) looks only at acknowledgements, and the gate (internal/node/readiness, `describeMissingVoter`) only at that. The
voter applies nothing while it merges, so `hasApplyBacklog` (apply.go:199) drops all appends after 32,768 entries.

**Other places (by the code, not run).** `servePermit` and `redundancyChecker.serveCheck` use the same `IsCaughtUp`. `hasApplyBacklog` counts 0 bytes during an
installation, since `countApplicable` is 0, so up to 32,768 entries of any size stay in memory.

**Proposed fix, not checked.** Require a small `ApplyLag` and no installation in `IsCaughtUp`, or keep the node's own `/readyz` at 503 while any replica
installs.

**Test.** `test/knownbugs/testdata/readyz_ignores_spool_merge.py`, which is expected to fail. No fix has been attempted.
