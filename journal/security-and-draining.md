# Security and draining

## Credentials

| Question | Options | Choice |
| --- | --- | --- |
| Node certificates | One per node, or one for all | One for all. Any node may hold any shard and change membership, so a single node's key is already full access. Adding a node then needs no authority key. |
| What a peer verifies | The dialed host, or a fixed name | The fixed name `node.sunkv.internal`. Addresses can change without new certificates, and the handshake checks the node id. |
| Admin authentication | Client certificates, or a password | A password over TLS. Browsers, Prometheus and curl all support it without importing a key. |
| Loopback admin API | A token file, or checks of the request | `Sec-Fetch-Site` and `Origin` against cross-site changes, and a loopback `Host` against DNS rebinding. The first command needs no setup. |

The cost is that one node cannot be revoked, and that passwords cannot rotate without a restart.

## Order of a drain

The node first fails `/readyz` and hands off its leases while it still serves. It waits 500 ms for requests that peers had
already forwarded to it, and only then closes client connections. Closing them first would refuse the region's clients for the
whole handoff.

Twelve nodes with the emulated delays, 8 shards, default go-redis cluster client in tokyo and a client without retries in
frankfurt. Slowest write while one node restarted, one run per cell, on a busy machine:

| Restarted node | SIGTERM: tokyo, frankfurt | SIGKILL: tokyo, frankfurt |
| --- | --- | --- |
| tokyo-1 | 0.22 s, 0.47 s | 1.84 s, 2.47 s |
| tokyo-2 | 0.46 s, 0.50 s | 1.12 s, 0.87 s |
| singapore-1 | 0.26 s, 0.51 s | 0.35 s, 0.10 s |

No run had a client error, not even with SIGKILL, although 2.47 s is just under the deadline.

## A test that could not fail

That last fact made the first rolling restart test worthless: it asserted only that clients saw no error, and a failover
also fits in the deadline. Asserting that the node leads no shard at its exit showed a real defect. The first node came
back in 0.3 s and reported ready, while its peers still held its shutdown notice. The second node then saw no quorum
without itself, skipped its handoffs, and stopped as the leader of every shard.

Ending the notice when the peer's boot id changes would be too early, because a node refuses leadership for 1.5 s after it
starts. So a restarted node reports ready only once its notices have expired, 3.4 s after its start. It answers commands before that.
