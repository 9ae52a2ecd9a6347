# With colocated regions, a deleted user kept working behind a partition

Status: fixed

**Found by** an independent check of the access guards (a model), on real processes.

**Symptom.** In five regions with four locations, `ACL DELUSER` succeeded on the side of two regions. A minute later the user still read and wrote in the other three.

**Cause.** [The wait for half of the regions](partitioned_node_accepts_deleted_user.md) was skipped in up to six regions, on the assumption that the catalog has five voters. Here it had three.

**Fix.** Every change of users waits until half of the regions have it, whatever the catalog's size.

**Cost.** A change of users takes about one more round trip in up to six regions too.

**Test.** `TestAcknowledgedChangeOfUsersEndsTheTrustBehindAnyPartition`, all four cases of which fail without the fixes.
