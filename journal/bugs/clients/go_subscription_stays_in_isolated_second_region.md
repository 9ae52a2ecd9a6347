# A Go subscription that has failed over never leaves an isolated region

Status: fixed

**Found by** an independent check of the Go client (a model), on real processes.

**Symptom.** A subscription had moved to the second region during a restart. When that region was cut off later, it got no message in 45 s.

**Cause.** The region probe ends at the first region that works, so it never reached the subscription's region.

**Fix.** The client [probes the subscription's own node](go_messages_stay_at_isolated_node.md), and compares it with a node of the first region that works.

**Test.** `TestSubscriptionLeavesAnIsolatedRegionAfterTheNearestHasReturned`.
