# Socket.IO repeated broadcasts after a node's crash

Status: fixed

**Found by** an independent check of clients and frameworks (a model), on real processes.

**Symptom.** With the guide's module, a client got 6 or 7 broadcasts twice, after later ones, when its server's node was killed.

**Cause.** ioredis resends each unanswered command after a reconnect, and the module sent a plain `XADD`.

**Fix.** The module gives each entry a random token, and its reader skips an entry whose token it has seen among the last 100,000. That costs about 45 bytes per entry, and up to 200,000 tokens in each server's memory.
`ONCE` was not tried: ioredis aborts the rest of a partly answered block, and its repeat would follow later broadcasts.

**Failed attempt.** The reader first skipped every sequence number below its writer's highest. An independent check of the fixes for commands (a model) found that this lost 4 to 13 of 4,000 broadcasts with an ioredis `Cluster`, which resends after later commands.

**Test.** `TestGuideRecipesLoseNothingDuringFaults` now requires each server's broadcasts in order. Without the fix, broadcast 2203 followed 2221.
