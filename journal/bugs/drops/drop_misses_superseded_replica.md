# A drop missed superseded replicas on nodes that were down

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** Two voters kept a recovered shard's predecessor, because they had accepted a write behind a partition. They were down during `shard drop`, and
still held it after their return.

**Cause.** The drop purged only the predecessors that responding nodes or the shard's own settings listed.

**Fix.** It also purges those in the catalog's record, before it erases that. A superseded shard that neither the record nor a responding node names still
stays, with the warning `replicas_fenced`, until another drop: the operator has not seen its data.

**Test.** `TestDropDeletesSupersededReplicasOfSilentNodes`.

**Cost.** One more catalog read in the drop of a restored or recovered shard.
