# After an accepted loss, a recovery ignored the newest copy

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** An earlier `node accept-loss` had raised a shard's term epoch. Two voters then failed. Recovery and salvage chose the lagging third voter instead
of a retained copy with the last write.

**Cause.** `serveQuery` sent a term only for replicas, so every copy was ranked in term epoch 0.

**Fix.** It sends the term of a copy too.

**Test.** `TestRecoveryPrefersNewerCopyAfterAcceptedLoss`.

**Cost.** None.
