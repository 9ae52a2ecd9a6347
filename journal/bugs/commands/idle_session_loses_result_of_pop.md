# A partition of over a minute loses the element of a pop

Status: fixed

**Found by** an independent check of pops (a model), on real processes.

**Symptom.** A pop was applied, and its reply lost. After 75 s, the shard had evicted that node's session, and the connected worker never got its element.

**Cause.** Only a repeat that the session recognized was looked up in the result cache.

**Fix.** A node looks up each pop's repeat before it proposes it.

**Test.** `TestPopWhoseReplyIsLostGetsItsElement`.
