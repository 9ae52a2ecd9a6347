# With short contexts, the Go client never left a silent node

Status: fixed

**Found by** an independent check of the Go client (a model).

**Symptom.** With contexts of 3 s, no write succeeded after the nearest region was paused.

**Cause.** An attempt that ended with its context did not count as a failure.

**Fix.** It starts a [probe](go_client_never_leaves_silent_region.md), which has the full `AttemptTimeout`.

**Test.** `TestCommandsWithShortContextsLeaveASilentRegion`.

**Cost.** At most two probes a second for each node.
