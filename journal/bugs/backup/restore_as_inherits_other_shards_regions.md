# `restore --as` used the regions of an unrelated, dropped shard

Status: fixed

**Found by** an independent check of residency (a model).

**Symptom.** A second inspection under the same name stored a restricted shard in forbidden regions.

**Cause.** A new shard inherits the allowed regions of its name's dropped one, which replaced those of the backup.

**Fix.** Under another name, the regions of the source take precedence.

**Test.** `TestCopyGetsTheRegionsOfItsSource`.
