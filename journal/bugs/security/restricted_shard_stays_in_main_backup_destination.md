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

**Still open.** Layers that another URL has written to a region's destination are copied, but the originals stay, with one warning. The cluster cannot tell a renamed destination from a copied one,
whose original may have later backups on top of those layers. Deleting them was [a loss](../backup/retention_deletes_regional_layers_of_copied_destination.md) before.

**Second failed attempt.** A move wrote the copies into the other URL's namespace, under keys that it could derive, and then deleted the originals. A restore located each layer by itself. That was undone, because an independent check of the fixes for operators (a model)
gave the copied destination its own store for the new region. In 3 of 3 runs, the original's backup then failed with all destinations that it had ever had. Nothing shows which stores another URL uses.

**Dropped shards.** A shard that was restricted and dropped between two backups was in no later manifest, so nothing moved its layers. A backup now looks up the allowed regions that the catalog keeps for the name of each dropped shard of its base,
and a move does so for those of all manifests. That costs one lookup per dropped shard, and a move now reads the manifests of all partitions. `TestRestrictionMovesTheLayersOfADroppedShard` failed before.
An independent check of that fix (a model) found a false warning for a shard without layers, and no move for one that was restored, restricted and dropped since the base. A restore job now starts a move too.

**Dropped shards that the base lacks.** After a change of the key or a restore from a file, no base named such a shard, so its layers stayed without a warning. A manifest now has a sum over the restricted shards that the catalog lists as dropped,
and a sum that differs from the base's starts a move. Without `--region-destination`, that backup only warns. Each drop of a restricted shard therefore costs one read of all manifests.
`TestRestrictionMovesTheLayersOfADroppedShardThatTheBaseLacks` failed without the comparison, in both cases and for the warning.

**Repeated warning.** Only the first backup without `--region-destination` gave that warning. Each such backup now looks for the layers, so it reads all manifests if the cluster has ever dropped a restricted shard.
The second warning in `TestRestrictionMovesTheLayersOfADroppedShard` was missing before.

**Dropped copies.** A backup saved a copy from `restore --as`, the copy was dropped, and its source was restricted. The copy's layers stayed without a warning, and no command could restrict it any more.
From version 6 on, a copy has the name of its source in its settings and in each manifest, and a move applies the source's regions to the layers of a dropped copy. They move only to a region that the copy allowed too,
because it may have had writes of its own. Without such a region, each backup warns. `TestRestrictionMovesTheLayersOfADroppedCopy` failed before.
An independent check of that fix (a model) found that the layers stayed if the copy's name was used again, or after `--as NAME --replace`. A copy now counts as dropped once no shard has its id, and a replacement records its source too (`TestRestrictionMovesTheLayersOfARefreshedCopyWhoseNameIsUsedAgain`).

**Indirect copies.** A copy had only the name of its direct source, and a restore from its own backup lost that. The layers of such a dropped shard stayed in the main destination after the original's restriction, without a warning.
The settings and each backup header now list all sources, a restore extends that list, and the layers move to a region that all sources allow. `TestRestrictionMovesTheLayersOfIndirectCopies` failed before, for both kinds of copy.
A shard's recovery lost the source too, and a replacement kept that of the replaced data. `TestSourceNamesFollowTheDataThroughARecoveryAndAReplacement` covers both, and failed before for the recovery.

**Several restrictions.** An independent reading (a model) found that the rewritten manifest gave a dropped copy the regions of only the first source that excluded its destination. A node in a region that another source excluded could then copy the layers, and a restore put replicas there.
A move for the copy's own restriction ignored its sources altogether. One function now intersects all of them, for the destination, for the copying node, and for the manifest of a copy without regions of its own. `TestMoveOfADroppedCopyFollowsAllItsRestrictions` failed before.
A copy with its own regions keeps them in the manifest, and a restore makes it a live copy in them. Narrowing those was rejected: the next restriction of a source would find no common region, and the layers would stay.

**A report from a fuzzer.** One run against a faulty S3 service had left a value in an excluded destination without a warning. Four further runs of 120 s listed the shard in the header of each such layer, two of them before the fix for dropped copies.
The only run with layers and no warning was one of those two, and its layer was a dropped copy's. No layer came from a delayed request. The other layers were those of earlier shards of a name, with a warning,
because the present shard's destination was outside their regions. They now move to any region that both allow. `TestLayersOfAnEarlierShardOfTheNameMoveToARegionThatBothAllow` failed before.

**A region's former URL.** A manifest names a region and not its URL. If that changes, and `--keep` deletes the backups from before, their layers stay at the former URL, also after a restriction excludes the region.
A warning of the next backup was no fix, and needed a usable base. The command is now refused until `--confirm-url-change`, and also with that flag while the schedule or a running backup has the former URL.
From version 7 on, a summary has a hash of each region's last URL, also of the regions that its command omits. The ledger's requests cover canceled backups and a base of version 6, and let the error name the URL.
A marker of the base at the new URL was rejected as evidence, because a copy of the objects has it too, and leaves the layers behind. The refusal is needless if the former URL never got a layer.
Only a command is checked, so a schedule that a rollback brings back uses its former URL. The next command with the new one is then refused.

**Third failed attempt.** Retention also deleted the unreferenced objects at the URLs of the ledger's earlier jobs. That removed the layers in a test.
But an operator may keep the former store with a copy of the main destination, and that copy's backup then failed its check with a missing layer (`TestRetentionKeepsTheLayersOfACopyAtAFormerRegionURL`, one run each).
The cluster sees nothing of such a copy, so it cannot tell the two cases apart. URLs in manifests would have the same result, and would let the content of a bucket decide where nodes send signed requests.

**Earlier ids.** An independent check of the operator's tools (a model) restricted a shard again after `restore --replace`. Its earlier layers stayed, with a warning, because they might have been those of another shard with other regions.
A manifest now has the ids that each shard was restored or recovered from, or has replaced, and a move follows them through the manifests. `TestRestrictionMovesTheLayersFromBeforeReplacements` failed before.
The warning remains if two changes of the id lie between two backups and break that chain. Nothing else then tells the shard from an unrelated one, whose data must not follow the name out of its regions.

**Canceled backups.** That check also read that a restriction could be lifted and set again around a canceled backup, whose layer then stayed. A failed backup since the base now starts a move too. `TestRenewedRestrictionDeletesTheLayersOfACanceledBackup` failed before.

**Manifests that one node cannot read.** `--keep` keeps a backup with layers in a destination that the command omits. A node without that backup's key reported no such layers, and so did one after three failed reads. The backup then expired, and its layers stayed.
The coordinator now asks every live node, and a read is repeated for the retry timeout. `TestRetentionAsksANodeWithTheFormerKeyForTheDestinations` failed before.
If no node can read the manifest, the backup expires with a warning. No fix exists for that: only the manifest names the destination, and a retained backup with an unreadable manifest stops all deletions of objects.

**Limits.** Backup files are the operator's to place. A live copy from `restore --as` is a shard of its own, which may serve another tenant, so only its own restriction moves it.
A dropped copy follows no source if it was restored with `--regions`, which is the operator's choice for its data, or before version 6, whose settings lack the names. The list keeps the first source and the last 15, which bounds the size of the settings.

**Test.** `TestMoveKeepsTheBackupsOfACopiedDestinationAndNamesForeignLayers`, `TestDeletionsKeepTheLatestCopyOfALayer`, `TestRestrictionDeletesTheLayersOfACanceledBackup`,
`TestRestrictionMovesEarlierLayersAndKeepsEachBackup` and `TestMoveWithinOneStoreWaitsForACheckAndKeepsAnUnverifiedLayer`. `TestChangedRegionURLIsRefusedUntilItsLayersAreMoved` fails without the refusal. `TestMoveDeletesTheLayersOfARenamedDestination` is expected to fail.
