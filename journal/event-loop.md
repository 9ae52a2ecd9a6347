# One event loop per node, with reads and I/O outside it

**Problem.** Leases of all shards rest on promises per node pair. A grant must be recorded against a promise that has
not ended, and a promise's end must reach every shard. The simulator must also run the production code from a seed.

**Options.**

1. Several loops, each with a share of the shards, and liveness behind a lock. It uses more cores for consensus. But the
   end of a promise races with a grant on another loop, and the simulator would have to model the interleavings of the
   loops or leave them untested. Routing, staging and placement would each need to be thread-safe or partitioned too.
2. One loop for all protocol state, and everything that costs time outside it: local reads, log syncs, apply, scans.

**Choice: 2**, by arithmetic and not by measurement. The production target is 500,000 writes a second on 1,000 machines,
or 1,500 entries a second per node with three replicas. At the Raft library's roughly 10 µs per entry and replica, that is
under 2% of one core. Reads outnumber writes ten to one, and they never enter the loop.

**Reads without the loop.** After each step a replica publishes an immutable view: the combinations of promises that
make a lease, and its unapplied entries. A promise's expiry is one atomic that heartbeats extend, so an idle shard is
never touched. All output of a replica leaves through one function, after the view is published. That makes "stop using
the grant, then send Release" and "count the entry, then acknowledge it" true by construction.

A read takes no Pebble snapshot. A single lookup is atomic. A read of several records is checked afterwards against a
second view, and repeated on a snapshot only if an entry for its keys may have been applied meanwhile.

**Cost.** One event that concerns every replica (a peer fails) must not block heartbeats. Such events go through a
background queue, 256 replicas every 4 ms, with recently active shards first.
