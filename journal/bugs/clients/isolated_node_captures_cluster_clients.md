# An isolated node became the only node of cluster clients

Status: fixed

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** With one of three nodes cut from its peers, 13 to 40 of 40 clients of ioredis or node-redis could not read shards that the others served.

**Cause.** A node that hears no other has all slots in its map. It gave that map to clients, which then forgot the other nodes.

**Fix.** While no peer responds, it pushes no migration, and its `CLUSTER SLOTS` and `CLUSTER NODES` name only the nodes that it has heard last.

**Test.** `TestIsolatedNodeDoesNotAnnounceAllSlots`.

**Failed attempt.** Requiring all other regions to be suspect missed regions of seven nodes, of which a node watches only a few.

**Cost.** If all other nodes have really failed, cluster clients cannot publish at the last one.
