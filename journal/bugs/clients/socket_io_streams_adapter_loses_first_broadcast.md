# Socket.IO's Streams adapter missed its first broadcast

Status: fixed

**Found by** an independent check of the client libraries (a model).

**Symptom.** 2 of 40 servers in a region without a read lease missed the first broadcast after their start.

**Cause.** `startPolling` in the adapter's `adapter.js` repeats `XREAD BLOCK 5000` from `$` until it has an entry. An entry between two calls is skipped, as
with Valkey. Here that gap is a round trip to the lease holder.

**Fix.** If ioredis or node-redis repeats the same command within 50 ms of its null reply or error, it also gets the entries since the previous `$`.

**Test.** `TestRepeatedPollMissesNoEntry`.

**Cost.** A difference from Valkey: such a repeat can return an entry that another client added shortly before it. No fix avoids that, since a null reply
describes a state that is half a round trip old, and the next call can only see a state half a round trip later. 50 ms is less than a commit between regions, so
the caller cannot have added the entry between the calls. A process that takes longer to repeat the call still has the gap, unless it sets `blockTimeInMs: 0`.
