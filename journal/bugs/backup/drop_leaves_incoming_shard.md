# A drop left the incoming shard of a running replacement

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** A whole copy of the dropped data stayed, and a repeated drop found nothing.

**Cause.** The command listed the detached shards before its question, and a refused switch kept its incoming shard.

**Fix.** The command lists them again after the drop, and also finds them for a name without a shard. A replacement whose shard is gone drops its incoming one.

**Test.** `TestReplacementOfADroppedShardLeavesNoIncomingShard` and `TestReservedArchiveIsListedAndFollowsARestriction`.
