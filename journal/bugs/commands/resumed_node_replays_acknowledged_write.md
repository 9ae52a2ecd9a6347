# A resumed node applied writes that their clients had repeated elsewhere

Status: fixed

**Found by.** An independent check of the client libraries (a model).

**Symptom.** A node was paused for 11.5 minutes. Its clients failed over after 3.5 s. When it resumed, eight documents went back to an older version, and increments were applied twice.

**Cause.** The first attempts waited in the node's sockets. A command's deadline starts when the node reads it, and the shard had deleted the `ONCE` tokens by then.

**Fix.** The Redis server finds gaps in its own execution, on the monotonic and the wall clock, before it handles any input. After a gap longer than the command deadline, it refuses the writes that waited
in its sockets, its buffers and its listener's queue. After a minute or more, it also closes all connections, because input can wait in a client's kernel. Reads are unaffected.

A block with `ONCE` is refused only from 10 s on, unless its client follows substitutes. Its token makes a repeat harmless, and is stored for 30 s longer than promised: `TestShortPauseRefusesOnlyWritesWithoutAToken`.

**Not covered.** A delay of over 10 minutes outside the node, such as in a paused proxy, and a suspension during which both clocks stand still. The retention of tokens remains the limit there.

**Tests.** `TestWritesThatWaitedDuringAPauseAreRefused`, `TestLongPauseClosesAllConnections`.

**Cost.** Five timer events a second, and one clock reading per read of a socket (not measured). A write that arrives within 20 ms after a pause, or with a new connection within 1 s, can be refused needlessly.
A forward step of the wall clock looks like a pause.
