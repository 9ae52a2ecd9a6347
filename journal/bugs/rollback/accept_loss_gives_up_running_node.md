# Accept-loss gave up a node that others still heard
Status: fixed

**Found by** an independent check (a model), from the code.

**Symptom.** Behind a partial partition, `node accept-loss` and `node remove` of a lost node gave up the disk of a node that was running, and could still acknowledge writes with the nodes that it reached.
Giving up a former data directory also gave up its running successor, at each node with a cut link to it.

**Cause.** Each node decided alone whether the named node was silent. `shard recover` already asked all members whom they hear.

**Fix.** Both commands now send that query first, and refuse if any responding node is the named one or hears it. A name with a former id is not refused, because the operator may mean that id.
The request then lists the ids that are heard, and the receivers omit them. A node of version 5 ignores that list.

**Tests.** `TestAcceptLossIsRefusedWhileAnotherNodeHearsNamedNode`, `TestAcceptLossOfFormerDirectoryOmitsRunningSuccessor` and `TestRemovalOfLostNodeIsRefusedWhileAnotherNodeHearsIt`.

**Cost.** Both commands take effect about 2 s later, and refuse after about 4 s. A node that answers heartbeats but no check, as one with a stalled disk does, must be stopped first.
A [total partition](unnamed_nodes_serve_after_accepted_loss.md) still hides a running node.
