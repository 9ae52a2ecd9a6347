# A recovered shard lacked writes that a complete backup had

Status: fixed

**Found by** an independent check (a model), once on real processes. That run's source is unknown. A test gets the same symptom with a voter that was down during the writes and the backup, and then was the only copy.

**Symptom.** After lost disks, `sunkv recover` reported success, and the shard served without five acknowledged writes that a complete backup had.

**Cause.** A recovery chose among the copies on nodes, and read backups only for missing names.

**Fix.** Before its fence, the recovery of a shard looks up its newest saved state in each destination of the ledger, past the backups in which the shard has failed. It is refused if that state is later and has another record sum, or if a backup is unreadable.
`--ignore-backups` overrides both. `--force` does not, because any silent member requires that flag. An empty destination counts as unreadable if the ledger has a complete backup in it, as with an unmounted directory.

**Order.** States of one shard are ordered as copies are. A first design used the time of the last entry throughout, but a replica reports that of its applied state, so a source with a longer log looked older.
Time now orders only another id of the name, and a source in a later term epoch. The record sum exempts a backup that is later only by an election or a change of members.

**Rejected.** Loading the backup automatically. That needs the regions' destinations and the key, and the backup can be a clone's, or from a history that the operator has rolled back on purpose.
Continuing with a warning after a failed read: clients would read the older state, and write on top of it, before anyone could compare.

**Cost.** One read of the ledger per shard. A node shares each listing, summary and manifest between its recoveries for a minute, and keeps about 150 bytes per shard of those manifests (counted, not measured). A silent store delays a refusal by 30 s.

**Limits.** Backup files, and destinations that the catalog has lost or evicted, are not compared. Nor is a shard that keeps a quorum after an accepted loss, which has no recovery.

**Other features.** The comparison only reads, on the node of `--admin`, and only manifests, which are in the main destination, so restrictions, leases, budgets and the previous release cannot matter. A replacement's archive is also looked up under its base name.

**Test.** `TestRecoveryComparesItsSourcesWithTheBackups` and `TestRecoveryRefusesASourceThatABackupMayBeLaterThan` fail without the comparison. `TestSavedStateIsOrderedByHistoryAndOtherwiseByTime` covers the order.
