# First writes waited for a delayed node

Status: fixed

**Found by** an independent check of slow nodes and links (a model).

**Symptom.** While one node was delayed by 0.9 s each way, about half of the writes that created a shard failed at nodes that shared no shard with it.

**Cause.** Each search waited for its probe of that node. Only its own heartbeats show that it is the cause, and it sent none to a peer that did not watch it.

**Fix.** A heartbeat to a slow or silent peer asks for heartbeats in return. A round of probes ends once only impaired or silent nodes are left.

**Test.** `TestUnwatchedPeerIsFoundImpaired` in `internal/replication/liveness`, and `TestRouterFindsTheSuccessorOfADelayedLeaderAtOnce` in `test/protocol`.

**Cost.** Reasoned: two nodes exchange heartbeats for as long as their link is slow.
