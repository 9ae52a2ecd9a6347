# Retention left layers in a destination that the command omitted

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** After a change of a shard's regions, a backup with `--keep 1` and only the new `--region-destination` deleted the earlier summaries. Their layers stayed in the excluded region, and no later backup warned of them.

**Cause.** Retention preceded the move, and only manifests say where layers are.

**Fix.** A backup does not expire while one of its layers is in a destination that the command omits, or that is unavailable. Each backup warns of it. This needs cluster version 6.

**Cost.** Retention reads the manifests of the expired backups. Those that name the omitted destination exceed `--keep`, and later ones expire as usual.

**Regression.** An independent check of the fixes for operators (a model) made one expired manifest unreadable, which stopped all retention, and made a backup with `--full` incomplete. Both now continue with a warning after three attempts
(`TestFullBackupReplacesOneWithAnUnreadableManifest`).

**Limit.** A manifest that the answering node cannot read or decrypt names no destination, so its backup expires, and its layers in an omitted one remain.

**Test.** `TestRetentionKeepsABackupUntilItHasAllItsDestinations`.
