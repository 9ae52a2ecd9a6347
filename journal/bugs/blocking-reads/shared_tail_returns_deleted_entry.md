# A shared tail returned an entry that its client had seen deleted

Status: fixed

**Found by.** An independent check of streams and blocking reads (a model).

**Symptom.** A connection read an empty range, sent `XTAIL`, and got the deleted entry. Another client's tail was waiting at a remote reader.

**Cause.** Tails at one position share a request. A tail joined it after its result had been computed, and before that result arrived.

**Fix.** The results of a blocking read carry a `ReadVersion`: the shard's id, its last collection id and the version of each stream. A member takes another tail's result only if that is
certain to be later than the member's own first read. Otherwise it reads by itself. This covers `XREAD BLOCK` across shards and `TailStream` too.

**Rejected.** Letting every member read again costs each a round trip, and misses an entry that the next write deletes. The applied index in the router's reply is only an upper bound of the result's index.

**Test.** `TestSharedResultIsAsFreshAsEachMembersOwnRead`.

**Cost.** One more lookup per request of a blocking read. Members read by themselves after an error reply, a `RENAME` onto a missing key, or the creation of their shard. Not measured. Peer protocol 4.
