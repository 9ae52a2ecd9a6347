# Each promotion that needed a scan waited 3 s for the lost voter

Status: fixed

**Found by** an independent check of storage (a model), from the code, and then reproduced in virtual time.

**Symptom.** After a node's failure, one leader repaired 640 small shards without record sums in 167 s, which is 4 per second. With record sums it took 16 s.

**Cause.** A check repeats its comparison three times, 1 s apart, unless all members answer. A leader runs 16 such checks for promotions at once, and each waited for the voter that it was to replace.

**Fix.** A promotion's check does not repeat the comparison for a member on a lost node. Those shards now take 42 s, or 19 per second. The limit of 16 stays, because each check holds a snapshot on every member.

**Cost.** A lost node that returns during those 3 s is no longer compared, like one that returns later.

**Test.** `TestPromotionsDoNotWaitForALostVoter`. On each of 11 seeds, the earlier code left 32 of its 64 shards unrepaired.
