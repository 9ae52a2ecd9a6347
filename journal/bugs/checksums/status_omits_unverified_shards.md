# Nothing named the shards that stay unverified

Status: fixed

**Found by** an independent check of storage (a model), as a lead.

**Symptom.** After a silent voter was replaced without a comparison, the shard's voters stay unverified until `--keep`. Only a check of that very shard said so, although damage in the source of the copies then stops it.

**Cause.** A background check that ends as `unverified` reports to nobody.

**Fix.** Each such voter's node raises the warning `replicas_unverified`, with a shard's name. It ends within a minute of the confirmation.

**Test.** `TestVotersWithOneSourceAreVerifiedOnlyWithKeepNode` requires the name before `--keep`, and its absence afterwards.
