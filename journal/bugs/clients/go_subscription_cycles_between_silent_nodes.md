# A subscription alternated between two paused nodes

Status: fixed

**Found by** an independent check of the Go client (a model).

**Symptom.** It received no message for 60 s.

**Cause.** Silence was detected after 4.5 s, and a node was suspect for 3 s. A receiver with a short `ReceiveTimeout` never detected silence at all, since each
read started the time again.

**Fix.** A node [stays excluded until it answers](go_client_never_leaves_silent_region.md), and silent time adds up over reads.

**Test.** `TestSubscriptionLeavesASilentRegion`.

**Cost.** None.
