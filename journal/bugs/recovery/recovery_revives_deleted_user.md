# A recovery of the catalog brings back a deleted user

Status: partly fixed

**Found by** an independent check of the operator's procedures (a model), on real processes.

**Symptom.** One of three nodes was down during `ACL DELUSER`. The other two lost their disks. After `sunkv recover`, the user logged in again, and neither the plan nor the manual had named that loss.

**Cause.** The recovery continues from the survivor's cluster state.

**Fix.** The plans of both recoveries, the output of `node accept-loss` and the manual now tell the operator to check `ACL LIST`, and to repeat recent revocations.

**Why the user still returns.** No remaining disk has the deletion, so the survivor's state equals that of a cluster in which the user was never deleted. Disabling all users would lock out the clients of every recovered cluster.

**Test.** `TestPlansOfRecoveriesAdviseACheckOfUsers` fails without the fix. `TestKnownBugRecoveryRevivesDeletedUser` is expected to fail.

**Cost.** None.
