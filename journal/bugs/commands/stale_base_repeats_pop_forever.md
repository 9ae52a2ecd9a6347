# A pop whose node has no session in the shard is repeated forever

Status: fixed

**Found by** an independent check of pops (a model), on real processes.

**Symptom.** After one leader failure, a worker at an idle node never got a reply, and that node could no longer write the shard.

**Cause.** It was a regression of [resolving pops beyond their deadline](r33_blocking_pop_loses_elements_without_fault.md), and no release had it. The shard had evicted the node's session, and refused each repeat. The router accepted that refusal only if no attempt was unanswered.

**Fix.** The router stops repeating, asks the members for the result, and answers `UNKNOWN` if none has it.

**Test.** `TestPopWithALostAttemptEndsWithoutSpaceOrSession`.
