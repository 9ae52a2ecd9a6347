# A schedule with --full kept its retention after an accepted loss

Status: fixed

**Found by** an independent check of the operator's tools (a model), by reading.

**Symptom.** The removal of a silent node can give up writes. A schedule with `--full` then went on deleting the backups that had them.

**Cause.** A backup finds a new term epoch by comparison with its base, which a full backup did not read. Commands that give up data suspend retention directly, but stopped trying after 5 minutes without a catalog.

**Fix.** From cluster version 6 on, a full backup reads the manifests of its base too. The direct suspension is retried until the node stops.

A backup also [finds the losses that have no new term epoch or no base](backup_misses_loss_without_sign.md).

**Test.** `TestFullBackupFindsANewTermEpoch`, which changes the epoch in the base's manifest. The longer retry has no test.
