# A check reported "equal" beside a damaged learner that it had not reached

Status: fixed

**Found by** seed 9031 of `TestRandomOperations`, in virtual time.

**Symptom.** A learner was quarantined, and restarted during its rebuild. `shard check` at another node reported `equal`, although the learner still had its damage.

**Cause.** A check ignored silent learners, unless its own node had found the difference.

**Fix.** A silent quarantined member makes the result `incomplete`. The members that answered are still released.

**Test.** `TestCheckIsIncompleteWithoutAQuarantinedLearner`.
