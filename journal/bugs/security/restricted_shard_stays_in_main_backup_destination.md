# A restricted shard's earlier layers stayed in the main backup destination

Status: partly fixed

**Found by** an independent check of access and residency (a model).

**Symptom.** After `shard restrict --wait` and two backups with `--region-destination`, the first layer still had the value, and nothing reported it. Without `--keep`, it stayed forever.

**Cause.** A restriction chose only the destination of new layers, and only retention deleted objects.

**Fix.** The next backup copies the earlier layers to the shard's destination, verifies the copies, rewrites each manifest, and only then deletes the objects that no manifest names.
It warns of any that it cannot move. This needs cluster version 6.

**Failed attempt.** An independent check (a model) found three gaps in the first fix. A copy of the main destination still named the deleted originals, so a restore now looks for their copies.
The layers of a canceled backup stayed unless another layer had moved. Those that another URL had written stayed without a warning.

**Rejected.** Deleting those layers, which destroys the history. Keeping their keys, because two URLs can name one store, and the deletion would then hit the copy.

**Cost.** Restores of the earlier backups need `--region-destination`. A backup with a newly restricted shard reads the destination's manifests, and a move needs the permission to delete.

**Second fix.** Layers that another URL had written to a region's destination were copied, but the originals stayed. The cluster cannot tell a renamed destination from a copied one, whose original may have
later backups on top of those layers, and deleting them was [a loss](../backup/retention_deletes_regional_layers_of_copied_destination.md) before. The copies now stay in that URL's namespace, under keys that it can derive and
that its retention keeps. A restore locates each layer by itself, so the originals can go. That URL's restores then need the new `--region-destination` too, and its next backup saves the shard in full.

**Still open.** Layers of another URL that no backup of this destination names, because `--keep` has deleted it or it was canceled. Only the manifests of that URL say whether they are in use, and it may be gone or unreachable.
`--keep` warns of the directory once.

**Limits.** A shard that is dropped before its next backup is not moved. Backup files are the operator's to place.

**Test.** `TestMoveThroughACopiedDestinationKeepsTheBackupsOfAllCopies`, `TestDeletionsKeepTheLatestCopyOfALayer`, `TestRestrictionDeletesTheLayersOfACanceledBackup`,
`TestRestrictionMovesEarlierLayersAndKeepsEachBackup` and `TestMoveWithinOneStoreWaitsForACheckAndKeepsAnUnverifiedLayer`. The last step of `TestMoveDeletesTheLayersOfARenamedDestination` is expected to fail.
