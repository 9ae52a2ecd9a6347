# A second pause hid the first from connections in the listener's queue

Status: fixed

**Found by** the developer who added those connections to the tests of a pause of 1.8 s (a model). It was not reproduced on real processes.

**Symptom.** After one pause of 1.8 s, their writes were [refused](resumed_node_replays_acknowledged_write.md). If a pause of 1 s followed before they were accepted, the writes were applied.

**Cause.** A new connection got the duration of only the last pause.

**Fix.** The longer duration stays until the process has run for 1 s in total.

**Test.** `TestWritesInTheListenerQueueAreRefusedAfterAShortPause`. Its case with two pauses failed before the fix.

**Cost** (reasoned). After such a second pause, new connections are treated for 1 s as they are after the first.
