# Tail waits at reader without lease

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** Leader tokyo, reader virginia. Idle XTAIL waits at frankfurt are forwarded to virginia. The link tokyo/virginia is cut. 4 s later, entries are
added and acknowledged.

**Symptom.** The last wait got its entry 17 to 20 s later, with no error meanwhile. The bound is the request's BlockFor, 30 s.

**Cause.** internal/replication/replica/reads.go, advanceRead: a read in phase `blocked` ends only at its deadline, on removal or on an overlapping entry, not
when the replica loses its lease or its leader. internal/router/long_block.go interrupts waits only when this node's own heartbeats to a member change.

**Proposed fix, not checked.** End blocked reads with OutcomeEmpty once the replica has no lease. That also narrows shared_tail_returns_deleted_entry, which I
saw 3 of 3 after a plain handoff, because the wait stays at the former leader.

**Test.** `test/knownbugs/testdata/tail_waits_at_reader_without_lease.py`, which is expected to fail. No fix has been attempted.
