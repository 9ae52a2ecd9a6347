# Socket.IO repeated broadcasts after a node's crash

Status: fixed

**Found by** an independent check of clients and frameworks (a model), on real processes.

**Symptom.** With the guide's module, a client got 6 or 7 broadcasts twice, after later ones, when its server's node was killed.

**Cause.** ioredis resends each unanswered command after a reconnect, and the module sent a plain `XADD`.

**Fix.** The module numbers each server's entries, and its reader skips an entry whose number it has passed. That costs about 60 bytes per entry.
`ONCE` was not tried: ioredis aborts the rest of a partly answered block, and its repeat would follow later broadcasts.

**Test.** `TestGuideRecipesLoseNothingDuringFaults` now requires each server's broadcasts in order. Without the fix, broadcast 2203 followed 2221.
