# A bug in one command would have quarantined all replicas of its shard

Status: fixed

**Found by** a review (a model) of the fix for [crashes on damaged records](damaged_record_crashes_node_forever.md), and reproduced in virtual time. No release had this bug, and no command is known to panic on intact records.

**Symptom.** With equal records that match their sums and make a command panic, one such command stopped the shard. After a write, only `--keep` resumed it, with half of that write applied.

**Cause.** Every runtime panic counted as a read of damage, although a bug panics on every replica.

**Fix.** A panic is no evidence by itself. The batch reverts the entry's writes, so all replicas skip it alike, and its client gets `UNKNOWN`. A read is redirected until its deadline.
The replica then scans itself, at most once a minute, and a check compares it with the others. After a write in a shard of up to 1 MiB, that scan is part of the apply, so an intact replica still returns the result.

**Cost.** If a lost record makes a write panic in a larger shard, its replica serves without that write until the scan ends, at 128 MiB/s. A bug that only one of two versions has makes their replicas differ, which the check finds.

**Test.** `TestPanicOnIntactRecordsFailsOnlyItsCommand` failed before the fix. `TestRecordsMatchModel` reverts random writes in both engines.
