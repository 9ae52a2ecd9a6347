# Blocked reads missed an entry once their results exceeded 4 MiB

Status: fixed

**Found by** an independent check of the core (a model), on real processes.

**Symptom.** Without a fault, up to 241 of 300 `XREAD BLOCK` commands with different arguments missed an entry of 100 kB that was deleted after the reply to its `XADD`.

**Cause.** An apply task repeats blocked reads only until its output reaches 4 MiB. The others ran again as ordinary reads, while the replica applied the deletion.

**Fix.** Those reads start at once on the read workers, which limit their memory, and [read a snapshot](woken_reads_stall_shard_writes.md) of the state that woke them.
A read that is between two renewals at that moment is still limited by the 2 MiB of kept results in ["A blocked read missed an entry that was added and deleted between two renewals"](blocked_read_misses_deleted_entry.md).

**Rejected.** Sharing equal results within the task would only raise the threshold.

**Test.** `TestBlockedReadsBeyondTaskOutputSeeDeletedEntry`, in which 42 of 100 reads returned the entry before.
