# A resumed import omitted the keys of a shard that was dropped meanwhile

Status: fixed

**Found by** an independent check of the clients (a model).

**Symptom.** After a drop and one write, the resumed import omitted 6,168 of 30,000 keys and succeeded.

**Cause.** The checkpoint knew a shard by its name, and discarded its progress only if it had no key.

**Fix.** The checkpoint stores each shard's id. A shard with another id is copied again, and needs `--replace` if it has keys.

**Test.** `TestResumedImportCopiesAReplacedShardAgain`.

**Cost.** One more admin request per shard. A checkpoint of 44e360f7 has no ids, so its shards need `--replace`.
