# A block of 90 KB was refused as over 4 MiB

Status: fixed

**Found by** an independent check of scripts (a model), on real processes.

**Symptom.** The 416th `EVALSHA` of a script of 20 KB was refused, so a BullMQ flow with 1,000 children failed.

**Cause.** Every command carried the compressed source.

**Fix.** Once version 6 is active, later commands of a block refer to the first copy. Pipelined commands outside a block still carry one each.

**Test.** `TestBlockCarriesEachSourceOnce`.
