# A restarted removed node did not exit after a recovery

Status: fixed

**Found by** an independent check of the operator's tools (a model), on real processes.

**Symptom.** A removed node kept running with a shard's last copy, and all nodes restarted. After a recovery from that copy, the node kept it and did not exit. `sunkv status` kept reporting `replicas_orphaned`.

**Cause.** Nodes exchange their positions in the notices only with the peers of their heartbeats. A node that starts as a removed one has no such peer until a message times out,
so it did not learn of the notice that deletes its copy.

**Fix.** A retired node sends its position to all members in turn. A member with a higher one answers, as before. This covers every kind of notice.

**Test.** `TestRemovedNodeWithoutPeersExitsAfterRecovery`. The original schedule passes on real processes.

**Cost.** One message per second from a removed node that still runs.
