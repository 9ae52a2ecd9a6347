# A restore put a restricted shard into the outdated regions of a dropped one

Status: fixed

**Found by** an independent check of the operator's tools (a model), on real processes.

**Symptom.** A second cluster had restored a backup from before a change of the shard's restriction. After a drop there, the restore of the newest backup was complete, with all replicas in regions that this backup excluded.

**Cause.** The allowed regions of a name's dropped shard replaced those of any backup. They are the later ones only if that shard is the backup's own.

**Fix.** For a dropped shard with another id, the new one gets the regions that both allow. If fewer than three remain, the restore refuses that shard and asks for `--regions`.

**Cost.** That refusal also occurs in the backup's own cluster, if the shard's id has changed between the backup and the drop, and its restriction too.

**Unchanged.** `--replace` keeps the regions of the live shard, as its manual says. They are the operator's present setting, and an undo must not need a return to the regions that a later restriction has excluded.

**Test.** `TestRestoreStaysWithinItsSavedRegionsAndThoseOfAnotherDroppedShard` failed before. `TestCanceledRestoreLeavesTheRegionsOfItsNameUnchanged` had expected a region that its backup excluded, so that backup now allows it.
