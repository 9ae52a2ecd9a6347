# XTAIL took effect after its reply and after later commands

Status: fixed

**Found by.** An independent check of streams and blocking reads (a model).

**Symptom.** At a node without a read lease, `XTAIL tag BLOCK 0 STREAMS key $` never delivered an entry that was added after its `OK`.

**Cause.** The first read, which resolves `$`, ran outside the connection's queue for the shard, and `OK` did not wait for it.

**Fix.** The first read is an operation of that queue, like any read. Its result goes to the tail, and `OK` is its reply. `XTAIL` also no longer stops the connection behind earlier commands.

**Rejected.** Holding a push until its `OK` is written: replies are in order, so one unreachable shard would delay the entries of all others.

**Tests.** `TestXTailResolvesItsPositionBeforeLaterCommands`, `TestXTailRepliesAfterItsFirstRead`.

**Cost.** Without a local lease, `OK` and the replies behind it wait for a round trip to the lease holder (reasoned).
