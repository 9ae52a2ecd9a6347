# A Go subscription stayed in an isolated region

Status: fixed

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** During a partition, a client's subscription got none of its own 120 messages, and no error.

**Cause.** [Its commands had left the region](go_publish_keeps_client_in_isolated_region.md), but the subscription's node still answered `PING`.

**Fix.** A client with a subscription probes its regions every second. After three seconds in which its routes skip that of the subscription, it closes the connection. `Receive` reports the gap, and it subscribes where its commands go.

**Test.** `TestSubscriptionLeavesAnIsolatedRegion`.

**Cost.** At most one read of a missing shard per second and client. The subscription does not return with its region, since that would lose messages again.
