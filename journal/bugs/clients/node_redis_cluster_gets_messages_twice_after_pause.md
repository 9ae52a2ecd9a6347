# A node-redis cluster got messages twice after a pause of its node

Status: fixed

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** After a pause of 1.4 s, 4 and 7 of 10 clients got duplicates.

**Cause.** After `SMIGRATED`, node-redis subscribes at another node, and closes the old connection only after the confirmation. A node that resumed in between delivered too.

**Fix.** For a second after a pause, a node in a region of several drops the messages for the earlier channel and pattern subscriptions of node-redis.

**Test.** `TestResumedNodeOmitsMessagesThatNodeRedisMayGetElsewhere`.

**Rejected.** Closing the connection: the client would open it again and subscribe within the same interval.

**Cost.** A standalone node-redis client, which has the same handshake, loses the messages of the pause and of that second.
