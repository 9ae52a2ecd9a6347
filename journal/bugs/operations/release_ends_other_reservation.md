# A release ended another tool's reservation

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** Two tools reserved one node, and the first released it. A third tool then reserved a node of another region, and the two stops ended a quorum.

**Cause.** A release deleted every reservation of the named nodes.

**Fix.** Both commands require `--owner`, and a release ends only the reservations of that owner.

**Test.** `TestReleaseKeepsTheReservationOfAnotherOwner`.

**Cost.** Each tool needs its own name.
