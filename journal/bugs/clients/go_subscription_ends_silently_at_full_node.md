# A Go subscription that fails over to a full node never resumes

Status: fixed

**Found by** an independent check of the Go client (a model), on real processes.

**Symptom.** After a failover to a node at its limit of subscriptions, no message arrived in 45 s, and `Channel()` reported nothing.

**Cause.** go-redis neither reconnects nor subscribes again after an error reply.

**Fix.** The client takes that refusal, and any other temporary one, for a failure of the node, and moves the subscription after 5 s.

**Cost.** While every node refuses one of its channels, a subscription reconnects every 5 s.

**Test.** `TestSubscriptionLeavesAFullNode`, `TestErrorScannerSkipsPayloadsAtAnySplit`.
