# At the size limit, a pop with a lost attempt never ends

Status: fixed

**Found by** an independent check of pops (a model), on real processes.

**Symptom.** An `XREADGROUP` that a partition had interrupted got no reply, and its node's `DEL` commands in that shard failed.

**Cause.** It was a regression of [resolving pops beyond their deadline](r33_blocking_pop_loses_elements_without_fault.md), and no release had it. The leader refused each repeat for lack of space, which is no answer while an earlier attempt may have been applied.

**Fix.** A node answers the repeat of an applied pop before it checks any limit. Any other such pop [continues as a refusal](pause_loses_pop_in_flight.md), which needs no space.

**Test.** `TestPopWithALostAttemptEndsWithoutSpaceOrSession`.
