# Scripts that changed large values exceeded the memory limit

Status: fixed

**Found by** an independent check of the core (a model), on real processes.

**Symptom.** 16 clients, each in its own shard, repeated a script that appends ten times to a string of 4 MB, and is undone at its limit. Under `GOMEMLIMIT=1GiB`, all three voters peaked at 1,300 to 2,060 MiB.

**Cause.** A script's permit counted only Lua's memory. Each worker also held the written records, every replaced value in the undo log, and each of those again after the rollback.

**Fix.** The stored and the replaced records count toward the script's permit. The undo log keeps only the first replaced value of a large record. Neither changes a result or the work of an entry.

| Peak resident MiB of the three voters, on a busy machine | |
| --- | --- |
| With the permit of large writes, whose wait ends after 1 s (undone) | 1,286 to 1,752 |
| With the script's permit | 1,066 to 1,162 |
| And with the shorter undo log, in two runs | 892 to 994 |

**Cost** (reasoned). Under a limit of 1 GiB, only two scripts at a time can store and replace over 8 MiB. The margin is small, because a script that waits already holds its first command's records.

**Large deletions.** An independent check of commands (a model) found that one `DEL` of 15 such strings filled the undo log before the script asked for its permit. The undo log now asks at each record, and keeps the permit through a rollback.
That lowered the peaks from 920 to 1,076 MiB to 699 to 798, and from 1,565 to 3,209 MiB to 1,184 to 1,220 if each script is undone and repeated. The later figures are from one run each.

**Undone deletions.** The latter case still exceeded the limit, because a rollback wrote its 60 MB into the batch again, which outlives the permit. From version 6, a script that has replaced over 1 MiB defers its further changes of existing records
until it has succeeded, so a rollback discards them. The peaks are now 495 to 531 MiB (three runs, on a busy machine). An entry of version 5 keeps its rollback, which changes the records' indexes, so the excess remains until the upgrade is finalized.

**Test.** `TestRollbackRestoresARewrittenLargeValueOnce` failed before the shorter undo log, and `TestUndoLogAcquiresAPermitWithinOneCommand` covers the permit.
`TestRollbackWritesNoLargeValueAgain` fails without the deferral, and `TestDeferredWritesEqualThoseOfABlock` if a scan ignores it.
