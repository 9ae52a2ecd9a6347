# A restore job loaded shards while other names were not reserved

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** With one node that lacked the key, admitted clients read 13 of 32 shards as empty, and their writes blocked the restore.

**Cause.** The job discarded the failures of its reservations, and tried no other node after a permanent error.

**Fix.** It tries every live node, and otherwise fails before it loads a shard. `--partial` restores the readable partitions of a damaged or incomplete backup, as every restore did before.

**Test.** `TestRestoreLoadsNothingUntilAllNamesAreReserved`.
