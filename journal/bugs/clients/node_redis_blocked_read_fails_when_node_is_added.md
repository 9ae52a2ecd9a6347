# Adding a node failed the blocked reads of node-redis

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** 8 of 8 calls of `XREAD BLOCK 0` failed with a timeout of 5,000 ms.

**Cause.** After `SMIGRATED`, `#handleSmigrated` waits 5 s for all unanswered commands of each source node, and then fails them.

**Fix.** For some seconds after a push that names it as a source, a node ends the blocked reads of node-redis with null, as a shutdown does. It spares a
connection that has used a foreign slot, which is standalone.

**Test.** `TestBlockedReadOfNodeRedisEndsAfterAMigration`.

**Cost.** Such a read returns null before its timeout, also with `BLOCK 0`, and also for a standalone client that has used only the node's own slots.
