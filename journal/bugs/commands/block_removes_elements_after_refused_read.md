# A block deleted the elements that its reply could not hold

Status: fixed

**Found by** an independent check of clients (a model), on real processes.

**Symptom.** A worker took a batch with a block of `LRANGE` and `LTRIM`. At a backlog of 9 MB, the read returned the error of the reply limit, and the trim deleted all 9,000 elements.

**Cause.** That limit failed only its own command, whereas the work limit also fails the later ones.

**Fix.** From version 6, the later writes and messages of a block fail after a refused reply, and after a script that was aborted. Its later reads still run. An entry of version 5 keeps its result, so the loss remains until the upgrade is finalized.

**Regression.** The first fix still ran `PUBLISH`, which then announced a refused write. An independent check of the fixes (a model) found that.

**Limit.** `XREADGROUP` does not fail at that limit, but returns fewer entries, as it does with `COUNT`. An `XTRIM` in its block still runs, and removes undelivered entries. Refusing the later writes would also fail the `XACK` of an ordinary worker with a backlog.

**Cost.** A block that ignored such an error now also loses its unrelated later writes, each with an error.

**Test.** `TestBlockRemovesNothingAfterARefusedReply` and `TestBlockPublishesNothingAfterARefusedReply` failed before their fixes.
