# ioredis overwrote a write after its idle connection was closed

Status: fixed

**Found by** an independent check for regressions (a model).

**Symptom.** ioredis watched 500 keys, and sent its block 32 s later. The block ran although a key had changed.

**Cause.** The node closed a connection that held over 16 KiB for 30 s. ioredis reconnected without an error, and sent the block without its `WATCH`.

**Fix.** The node frees the watched keys and keeps the connection, whose `EXEC` gets `EXECABORT`.

**Test.** `TestIdleConnectionWithManyWatchesFailsItsBlock`.

**Cost.** None.
