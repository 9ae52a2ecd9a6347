# Socket.IO's Streams adapter can miss its first broadcast

Status: open

**Found by.** An independent check of the client libraries (a model).

**Symptom.** 2 of 40 servers in a region without a read lease missed the first broadcast after their start.

**Cause.** `startPolling` in the adapter's `adapter.js` repeats `XREAD BLOCK 5000` from `$` until it has an entry. An entry between two calls is skipped, as with Valkey. Here that gap is a round trip to the lease holder.

**Why it is open.** The node could let a repeated `$` continue from the connection's last null reply. That would return entries that were acknowledged before the call began, which is a wrong answer to `$`.
This was reasoned, and not built.

**Workaround.** `blockTimeInMs: 0`, as the guide now says. The adapter then starts again from `$` only after an error.
