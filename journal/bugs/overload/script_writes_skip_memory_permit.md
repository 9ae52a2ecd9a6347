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

**Test.** `TestOnlyLargeWorkNeedsAMemoryPermit` and `TestRollbackRestoresARewrittenLargeValueOnce` each fail without their part of the fix.
