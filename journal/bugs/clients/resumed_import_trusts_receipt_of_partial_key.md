# A resumed import keeps a partial hash after its shard was dropped

Status: fixed

**Found by** an independent check of the fixes for clients (a model), on real processes.

**Symptom.** A shard was dropped during the copy of a large hash, and the next run was interrupted. The third exited with 0, and left 18,128 of 20,000 fields.

**Cause.** The hash's later blocks, its rename and its receipt succeeded in the new shard. The second run recorded that shard's id without deleting the receipt.

**Fix.** A large key's rename requires the count of all its blocks. A run deletes a shard's receipts before it records another id.

**Test.** `TestKeyWhoseShardIsDroppedDuringItsCopyIsNeverVisibleInPart`, `TestReceiptsOfAReplacedShardAreForgotten`.
