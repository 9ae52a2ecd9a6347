# Node redis blocked read fails when node is added

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** No fault. node-redis 6.4 cluster clients with default options wait in `XREAD BLOCK 0`. A node joins their region.

**Symptom.** 8 of 8 reads fail with `Command timed out after 5000ms waiting for a reply`, although only a third of the slots move; 3 of 3 runs. Control (no
added node): 0.

**Cause.** The `SMIGRATED` push (internal/redis/server/libraries.go:98-102). For each entry, node-redis pauses the source node's connection, waits 5 s for its
commands in flight, fails them, and resets the connection (`#handleSmigrated`). `readBlocking` keeps waiting meanwhile. The same push follows every return of a
restarted node.

**Proposed fix, not checked.** When the push is written, end that connection's blocked read with null, as a shutdown does; or hold the push until the
connection's read has returned.

**Test.** `test/knownbugs/testdata/node_redis_blocked_read_fails_when_node_is_added.py`, which is expected to fail. No fix has been attempted.
