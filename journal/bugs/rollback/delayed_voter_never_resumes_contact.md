# A delayed voter never resumed contact

Status: fixed

**Found by** an independent check of the promises (a model), on real processes.

**Symptom.** A voter with a round trip of 1.1 s was silent once. When another voter crashed later, the shard refused all requests, and `status` advised `node accept-loss`.

**Cause.** The reply to a check was discarded after 1 s, so the node's witnesses never seemed to store its revocation.

**Fix.** A check is still repeated after 1 s, but its reply counts for 30 s. So does that of a successor.

**Test.** `TestDelayedVoterResumesContact` accepted no write before. On real processes, the gap is now 3.0 s in three of three runs.

**Cost.** About 25 pending calls for each silent peer that is being checked (reasoned).
