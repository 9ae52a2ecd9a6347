# An ioredis 5 Cluster gets no shard message after its only address was unreachable

Status: documented limit

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** With ioredis 5.11, 12 of 12 subscribers stayed silent after a region's only node had restarted, 11 after a restart of HAProxy, and 5 after a pause of one node on an overloaded machine. All reported `ready`.

**Cause.** The client's `isResetting` stays set. A Valkey of one master shows it in 12 of 12 too. The [constant map](../../client-contract.md) makes it more frequent, because each failed fetch of the map is a failure of all nodes.

**Avoidance.** Version 6, standalone clients, and clients that were replaced on their `close` event all recovered. The clients guide names the standalone client.

**Test.** `TestClientsKeepOrderAndConditionsWhileNodesFail` had passed with such a `Cluster`, but its pause can trigger this bug. It now follows the guide.
