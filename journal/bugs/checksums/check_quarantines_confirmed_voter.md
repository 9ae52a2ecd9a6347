# A repeated check forgot which replica was confirmed

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** One voter was quarantined, and an intact one stopped. A minute later the shard refused all requests. The same check suspected a wrong answer, which a test confirmed:
if the rebuilds after `shard check --keep` could not finish, a background check released the two rejected replicas, and they returned the damaged value again.

**Cause.** Each check counted the votes anew, and ignored the stored quarantine.

**Fix.** A voter that serves, and differs only from quarantined members, stays the reference. Only a requested check rebuilds a majority from it.
A learner that equals it can replace a lost voter.

**Tests.** `TestConfirmedVoterServesAndIsCopiedAfterItsPeerIsLost` and `TestBackgroundCheckFollowsTheKeptReplica` failed before the fix.

**Cost.** While the second intact voter is down, new damage to the serving one is not found.
