# A node on a replaced disk answered a valid login with WRONGPASS

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** Until it had joined, the node refused every stored user with an error that clients do not retry.

**Cause.** A node without a cluster state looked like one without users.

**Fix.** It answers `TRYAGAIN` at once. A wait would let unauthenticated clients hold resources.

**Test.** `TestLoginIsRetryableUntilTheNodeKnowsTheUsers`.
