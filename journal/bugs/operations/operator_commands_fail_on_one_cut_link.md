# With one cut link, backup and drop failed for shards that the same node served

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** With the link between the `--admin` node and a shard's leader cut, `backup` reported the shard as missing, and `shard drop` failed.

**Cause.** Operator commands called the leader directly.

**Fix.** `peer.NewRelayNetwork` sends a message through a third region while gossip reports its path as broken. Lifecycle commands, backup chunks, permits,
redundancy checks, pins, shard descriptions, checks, imports and hint listings use it. Inventories and `status` still report such a node as silent, and
`delete-archive` needs a direct path to its node.

**Test.** `TestCommandsAreRelayedAroundCutLink`, with a cut in both directions and in one.

**Cost.** Four new message kinds. Relayed chunks are paced by the budget of the direct link, and not by those of the links that they cross.
