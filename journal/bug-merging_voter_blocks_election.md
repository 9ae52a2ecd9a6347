# Merging voter blocks election

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** A voter returns after 6 GB of changes in one shard, and `/readyz` answers 200. It acknowledges one write while the third voter restarts. The leader
then crashes.

**Symptom.** Two voters run and reach each other, and the first write succeeds after 14.2 and 17.4 s.

**Cause.** `isCampaignDue` (internal/replication/replica/election.go:170) is false while the voter installs. Its log is the longer one, so the other voter
cannot win either.

**Proposed fix, not checked.** Acknowledge the installed state only after the merge, which also fixes `/readyz`; or let an installing voter win, replicate its
log, and hand off.

**Test.** `test/knownbugs/testdata/merging_voter_blocks_election.py`, which is expected to fail. No fix has been attempted.
