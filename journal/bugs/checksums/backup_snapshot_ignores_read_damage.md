# A backup could open a state that had just read damage

Status: fixed

**Found by** an independent check of storage (a model), as a lead. It was not seen on real processes.

**Symptom** (reasoned). A layer of changes could hold a value that a write had derived from a damaged record.

**Cause.** `OpenSnapshot` tested the node's mark before it took the snapshot, and never the state in that snapshot.

**Fix.** It refuses a state that has read damage.

**Test.** `TestSnapshotOfAStateThatHasReadDamageIsRefused` stores such a state, and failed before the fix.
