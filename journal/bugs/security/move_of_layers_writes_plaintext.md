# An encrypted backup moved an earlier layer in plaintext

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** After an unencrypted backup, the nodes got a key and a shard was restricted. The next backup wrote that shard's earlier layer to the region's destination unencrypted.

**Cause.** A move copied the stored bytes.

**Fix.** A move encrypts an unencrypted layer with the key of its own backup. A reader recognizes such a copy by its header, and tries each key of its node.

**Cost.** The moved shards of the earlier backups need that key, although those backups are listed as unencrypted.

**Limit.** The rewritten manifest of an unencrypted backup stays unencrypted. It has the same shard names as before, and no keys or values.

**Test.** `TestMoveEncryptsAnUnencryptedLayerOnce`.
