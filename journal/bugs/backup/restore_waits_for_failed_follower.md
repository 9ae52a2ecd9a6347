# A restore waited 30 s for a follower that had failed

Status: fixed

**Found by** an independent check (a model), whose restores under faults did not finish in time.

**Symptom.** A restore of 20 MB on links of 30 Mbit/s took 37 s instead of 10 s if one follower was killed or cut off for 3 s. The shard refuses requests meanwhile.

**Cause.** Each load waits for a permit from every live member. The requests that were queued at the failed one ended only by their timeout, and filled the window until then.

**Fix.** A request also ends once its node is no longer live. Both faults now take 9 to 10 s, in one run each.

**Test.** `TestRestoreDoesNotWaitForAFailedFollower`.

**Limits.** A request that is lost while its node stays live still waits for the timeout. After a pause of 3 s, that restore took 27 s, against 32 s before. The cause of that delay was not traced.
