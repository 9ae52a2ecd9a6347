# A drop deletes nothing for minutes while other notices are pending

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** Restrict 2,500 shards that are led from tokyo (each call returns at once), and then drop one shard that is led from frankfurt.

**Symptom.** `shard drop` exits with 1 after 20 s, and the value is still in the files after 120 s. In other runs, 139 of 601 drops (64 at a time) timed out the
same way, and the retries after 1,500 restrictions used about 6 Mbit/s on each of three 10 Mbit/s links, as replication traffic.

**Cause.** internal/control/lifecycle/notices.go:132 `appendNotice`. Every pending notice writes the same next sequence number, and every loser retries at once:
one notice per round trip (about 6 a second), O(n^2) writes to the cluster shard, and distant nodes lose every round.

**Same mistake (from the code).** `shard recover` and `drop --force` append their fencing notice the same way, without an overall deadline.

**Proposed fix, not checked.** Let the state machine assign the sequence number, or batch each node's notices.

**Test.** `test/knownbugs/testdata/drop_starves_behind_restrictions.py`, which is expected to fail. No fix has been attempted.
