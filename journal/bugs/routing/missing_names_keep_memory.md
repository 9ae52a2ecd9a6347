# Reads of missing shards kept memory

Status: fixed

**Found by** an independent check of overload (a model), as a lead.

**Symptom.** Reads of a million missing shard names kept about 3 GiB. That run was not repeated.

**Cause.** From the code: each name got a record of its demand, until a search for its leader found no shard. Reads outran those searches, and the static policy
runs none.

**Fix.** The router counts a request as demand only once it knows that the shard exists.

**Test.** `TestReadOfMissingShardIsNoDemand` failed before the fix.

**Cost.** Reasoned: a node's first request to a shard is counted one probe later.
