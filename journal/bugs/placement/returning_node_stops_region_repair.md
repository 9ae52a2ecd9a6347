# One returning node stopped its lost region's repair

Status: fixed

**Found by** an independent check of the operator's procedures (a model).

**Symptom.** After one of three lost nodes had returned, 18 of 18 shards kept their lost voter without a time limit, although a fourth region was idle.

**Cause.** The region had no slot owners. Placement chose the returned node as the target, which excluded other regions, and then refused it because the region was not live.

**Fix.** A region without slot owners keeps its working voters, and is no target for any other replica.

**Test.** `TestReturnOfOneNodeDoesNotStopTheRepairOfItsRegion`.

**Cost.** Shards move to other regions although a node of theirs has returned.

**Limits.** `hint add` for such a region was also reported to fail. That is unchanged.
