# Full client buffers discard popped elements

Status: fixed

**Found by** an independent check of pops (a model), on real processes.

**Symptom.** While other clients' unread replies filled a node's buffers, a `BLPOP` loop got `UNKNOWN` 50 times, and erased 50 jobs of 1 MB.

**Cause.** The pipeline reserved memory for a write's result only after the commit, and dropped a result that did not fit.

**Fix.** `command.IsPop` classifies the writes whose reply can be the only copy of what they remove, including blocks and scripts. Their results are always kept. A pop starts only while the buffers are below
1.25 times their limit, and the router limits the expected results in flight. Putting an element back was rejected: others may have seen the list without it.

The cost is a quarter more buffer memory, plus the results in flight. Other writes still lose a reply that does not fit, and get `UNKNOWN`. That includes a script that builds its commands' names from parts.

**Test.** `TestPopReplyExceedsFullClientBuffers`, `TestIsPop`.
