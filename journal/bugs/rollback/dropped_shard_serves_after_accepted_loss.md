# A dropped shard served after an accepted loss

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** `node accept-loss` discarded the entry of a drop, after which the name had been created again. The old shard elected a leader, returned dropped
values, and acknowledged writes that the restored notice then deleted.

**Cause.** Only a forced drop held back the replicas of a booting node, because an ordinary one is in the shard's log.

**Fix.** A check's reply also carries the last notice of any kind. A stored replica that its node's waiver would put into a new term epoch waits until the node
has read all those notices, and has compared it with its record in the catalog. The record covers a drop that freed the name and was interrupted before its
notice.

**Test.** `TestAcceptedLossRevivesNoDroppedShard`.

**Cost.** After an accepted loss, the affected shards resume only after the catalog does, and one read later. If the catalog has lost its quorum, they wait for
its recovery.
