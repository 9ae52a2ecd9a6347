# A recovered shard lacked writes that a complete backup had

Status: fixed

**Found by** an independent check (a model), once on real processes. That run's source is unknown. A test gets the same symptom with a voter that was down during the writes and the backup, and then was the only copy.

**Symptom.** After lost disks, `sunkv recover` reported success, and the shard served without five acknowledged writes that a complete backup had.

**Cause.** A recovery chose among the copies on nodes, and read backups only for missing names.

**Fix.** Before its fence, the recovery of a shard looks up its newest saved state in each destination of the ledger, past the backups in which the shard has failed. If that state is later and has another record sum, the recovery verifies it, and loads the successor from it.
It is refused if a backup is unreadable, and if the later one may be a clone's, may lack writes of the source, or has a restriction that the successor would lack. `--ignore-backups` omits the comparison. `--force` does not, because any silent member requires that flag. An empty destination counts as unreadable if the ledger has a complete backup in it, as with an unmounted directory.

**Order.** States of one shard are ordered as copies are. A first design used the time of the last entry throughout, but a replica reports that of its applied state, so a source with a longer log looked older.
Time now orders only another id of the name, and a source in a later term epoch. The record sum exempts a backup that is later only by an election or a change of members.

**First version.** It refused every later backup, and left a forced drop and a restore to the operator. That turned a working `recover --yes` into a failure in an earlier finder's script, and needs two commands for each shard.
The refusal remains where the choice is in doubt. After a rollback of disks, a backup of the discarded history can have a higher index than a source with new writes, so the backup's last entry must not be older than the source's.

**Rejected.** Continuing with a warning after a failed read: clients would read the older state, and write on top of it, before anyone could compare.

**Cost.** One read of the ledger per shard. A node shares each listing, summary and manifest between its recoveries for a minute, and keeps those manifests in memory, with about 300 bytes per shard and 130 per layer (counted, not measured). A later backup is read twice. A silent store delays a refusal by 30 s.

**Limits.** Backup files, and destinations that the catalog has lost or evicted, are not compared. Nor is a shard that keeps a quorum after an accepted loss, which has no recovery.

**Other features.** The node of `--admin` reads the backup, so a restricted shard's records pass through it, as those of any source do. The layers have their own throttle, and the admission counts the backup's size against the disk reserve.
A backup of version 6 has no mark of a clone, so it is never loaded. A replacement's archive is also looked up under its base name, which no test covers. Permissions and the link's budget are those of any recovery.

**Test.** `TestRecoveryComparesItsSourcesWithTheBackups`, `TestRecoveryIsRefusedForALaterBackupThatItCannotUse` and `TestInterruptedRecoveryFromALaterBackupContinues` fail without the comparison. `TestSavedStateIsOrderedByHistoryAndOtherwiseByTime` covers the order.
