# A node's pause loses a pop in flight, although its client is connected

Status: fixed

**Found by** an independent check of the fixes of pops (a model).

**Symptom.** After its node had paused for over 1.8 s, a pop whose reply was lost got `UNKNOWN`, and its element was gone.

**Cause.** A [paused node must not repeat a write](../clients/extended_write_overtakes_after_pause.md), because its client may have moved on. Only a repeat could fetch the result.

**Fix.** The router repeats the pop's sequence with a payload that changes nothing, and whose result is `UNAVAILABLE`. If the pop was applied, the shard returns its result instead. Otherwise the pop can no longer be.
The same holds if a drain has begun or the client buffers are full. All releases apply that payload alike.

**Cost.** One more log entry for each such pop.

**Tests.** `TestPopThatMayNoLongerStartGetsItsElementOrARefusal`, `TestPopInFlightDuringAPauseContinuesAsARefusal`.
