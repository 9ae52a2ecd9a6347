# A schedule that was set after an accepted loss was suspended by its own first backup

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** After `node accept-loss`, the documented `backup --every 24h --keep 1` exited with 0, but lost its `--keep`, and the alert stayed.

**Cause.** A backup took any term epoch that was newer than its base's for a loss since the operator's command.

**Fix.** In the first backup after a command, a new term epoch counts only if the job had to wait for that shard. `node accept-loss` still suspends retention by itself.

**Test.** `TestNewTermEpochSuspendsOnlyRetentionFromBeforeIt`.
