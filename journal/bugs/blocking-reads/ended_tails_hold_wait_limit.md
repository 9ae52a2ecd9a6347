# Ended tails counted against the node's limit

Status: fixed

**Found by.** An independent check of limits and overload (a model).

**Symptom.** A client with 40,000 waits disconnected, and 20,000 of another's 30,000 new waits then failed.

**Cause.** The request of an ended tail stayed for up to 30 s, and counted against the 50,000.

**Fix.** At the limit, a new wait cancels a request that has no tail left, in the router too. Below the limit such a request stays, because a client that repeats its wait joins it again.

**Not covered.** The replica keeps the read until its wait ends, so it still counts against that replica's 8,192 reads.

**Test.** `TestEndedTailsDoNotHoldTheWaitLimit`.

**Cost.** None known.
