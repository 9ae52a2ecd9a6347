# A salvage saved the replaced data under the live name

Status: fixed

**Found by** an independent check of recoveries (a model).

**Symptom.** Without the catalog, a salvage after `restore --replace` had none of the later writes, although a copy of the successor answered.

**Cause.** Copies of different shards with one name were compared by their indexes.

**Fix.** Nodes report the incarnation of a copy, and the highest complete one wins, also against a replica. The replaced data is not saved under the name of its archive,
because without the catalog it cannot be told from a dropped shard.

**Test.** `TestSalvagePrefersACopyOfTheSuccessor`.
