# A continued restore ignored `--regions`

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** A restore that was interrupted and repeated with `--regions` loaded the data outside those regions, and exited with 0.

**Cause.** The regions applied only when the shard was created.

**Fix.** With `--regions`, a restore refuses a shard that has other allowed regions, whether it is loading or complete, and names the remedies.

**Test.** `TestContinuedRestoreRefusesOtherRegions`.

**Failed and rejected attempts.** Committing the new regions and continuing was rejected, because the load would reach the old voters before they have moved.

**Cost.** The operator must drop or restrict such a shard.
