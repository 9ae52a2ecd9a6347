# A recovery gave a name the regions of its backup, although a later shard was restricted

Status: fixed

**Found by** an independent reading of the code (a model), and reproduced in virtual time.

**Symptom.** A shard was saved, got a new id through a recovery, and was restricted, dropped and restored. Over 8 jobs followed, and the shard was lost with its catalog record.
The recovery of the catalog reserved its name with the regions of the backup, so its next restore had replicas in an excluded region.

**Cause.** The reservation kept the dropped shard's restriction only for a name that a known restore had selected. After the eviction of that job, the plain entry of the backup came first.
The notice of an earlier restriction of the saved id also won over the later drop.

**Wrong guess.** Listing the restored entry first would repair only the case with an evicted restore, and only if three regions remain. The same name gets the wider regions without any restore.

**Fix.** Each saved entry has the time of its state. If the name's last drop is later, the reservation gets the regions that both allow, or those of the drop if fewer than three remain. A restore then refuses, and asks for `--regions`.

**Test.** All three cases of `TestRecoveryKeepsTheRestrictionOfASuccessorThatWasDroppedAfterTheBackup` failed before.
