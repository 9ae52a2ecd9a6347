# Concurrent recoveries left fenced replicas of the cluster shard

Status: fixed

**Found by** a review of the fixes (a model), and reproduced in virtual time.

**Symptom.** After several `sunkv recover` commands had started within 300 ms, `status` reported `replicas_fenced` for `}cluster` permanently.

**Cause.** Each command created a successor. The highest incarnation prevailed, and its notices named only the lost shard.

**Fix.** A node deletes its replica of a replaced system shard if that has not finished loading. No recovery can use such a replica as its source.

**Test.** `TestConcurrentRecoveriesLeaveNoFencedReplica` failed before the fix. 499 random schedules of two or three commands then left no fenced replica, and lost no value or reservation.

**Cost.** None.
