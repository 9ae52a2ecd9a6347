# A move of its shard loses the element of an unresolved pop

Status: fixed

**Found by** an independent check of pops (a model), on real processes.

**Symptom.** A pop was applied, its reply was lost, and the shard moved. The connected worker got `UNKNOWN`.

**Cause.** Only a replica that has applied an entry has its result, and the router asked only the leader, which had a copy.

**Fix.** Any node answers a repeat from its cache, and the router asks all nodes that were members during the pop. That also covers a leader that has restarted.

**Test.** `TestPopWhoseReplyIsLostGetsItsElement`.
