# A restore waited 30 s for a follower that had failed

Status: fixed

**Found by** an independent check (a model), whose restores under faults did not finish in time.

**Symptom.** A restore of 20 MB on links of 30 Mbit/s took 37 s instead of 10 s if one follower was killed or cut off for 3 s. The shard refuses requests meanwhile.

**Cause.** Each load waits for a permit from every live member. The requests that were queued at the failed one ended only by their timeout, and filled the window until then.

**Fix.** A request also ends once its node is no longer live. Both faults now take 9 to 10 s, in one run each.

**Test.** `TestRestoreDoesNotWaitForAFailedFollower`.

**Limits.** A request that was lost while its node stayed live was [another bug](r71_restore_waits_for_lost_permit.md). A pause of 3 s once stretched that restore to 27 s, which was not traced.
With both fixes, four such pauses on real processes gave 25.5 to 29.2 s for a larger restore, against 27.4 s without one.
