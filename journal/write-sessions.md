# Retrying a write inside the cluster

**Problem.** A node that forwarded a write may not learn its fate when the leader changes. It should retry, without
applying the write twice and without letting it overtake a later one from the same connection.

**Options.**

1. Retry only after a definite refusal. No replicated state, but every lost message becomes `UNKNOWN`, and a write in
   doubt can commit after its successor.
2. A replicated record per client connection, with stored replies. It adds a Pebble write to every write, and needs
   expiry. Expiry by stamps is unsafe: clocks may step by hours, and a delayed duplicate would then apply again.
3. One session per boot of the receiving node, kept inside the shard's applied state, which is written anyway.

**Choice: 3.** A write carries its sequence number and that of its pending predecessor. The table usually has one to
three rows. Eviction needs no clock for safety: the shard remembers the highest log index that it evicted, a write
carries an index that its sender knew before the first attempt, and an unknown session below that mark is refused.

Results are not replicated. Every replica computes them anyway and keeps the latest in memory, so a new leader can
almost always answer a repeated write. If it cannot, the client gets `UNKNOWN`.

## Appends and vote requests wait for the local sync

The Raft library can send both before the sender's own write is durable. We hold them back, for one sync (under 1 ms
against a round trip of 60 ms or more):

- A candidate could win with the two other votes while its own term is unsynced, crash, and win the same term again with
  another log.
- Old-disk detection needs every follower that has an entry to know a write sequence of the leader that covers it.
