# A salvage omitted the source of an unfinished recovery

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** After an interrupted `shard recover` and the loss of the catalog, a salvage saved 0 shards and exited with 0, although its node held a complete
replica.

**Cause.** Fenced replicas were neither listed nor found by name, and the predecessor's id came only from the catalog.

**Fix.** Fenced replicas are listed and found by name. If the newest shard of a name has no complete copy, the salvage reads the predecessor that its
configuration names. A shard that the catalog lacks is saved too, unless its holder knows that it was retired.

**Test.** `TestSalvageWithoutTheCatalogFindsTheSourceOfAnUnfinishedRecovery` and `TestSalvageSavesAShardThatTheCatalogLacks`.

**Cost.** None.
