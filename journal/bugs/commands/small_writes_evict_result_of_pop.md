# Small writes evict the result of an unresolved pop

Status: fixed

**Found by** an independent check of pops (a model), on real processes.

**Symptom.** After 270,000 `SET` commands in another shard, a pop whose reply was lost got `UNKNOWN`.

**Cause.** All writes of a node shared one cache of 131,072 results per generation.

**Fix.** Pops have their own cache. A sender's next pop in a shard releases the results that it has received, so connected nodes evict little.

**Cost.** Up to 32 MiB more memory per node. Each replica classifies each write that it applies, which was not timed.

**Test.** `TestPopWhoseReplyIsLostGetsItsElement`.
