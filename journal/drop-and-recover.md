# Deleting and replacing a shard everywhere

**Problem.** A drop, a residency change and a recovery must each reach a node that was down or cut off, and that may hold
only a retained copy. No member knows of such a copy, and it exchanges no messages.

## Reaching every node

Only the last option was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| The leader tells each region's slot owner (placement does this for residency) | It misses earlier owners and absent nodes, and after a drop there is no leader. |
| Each node audits its copies against the catalog, at boot and periodically | Lookups grow with the number of idle shards. A node that was only cut off waits for the next sweep. |
| One generation counter that triggers such an audit | Every drop costs one lookup per copy in the cluster. |
| A numbered log of notices, which each node polls | The leader of one catalog shard gets all 1,000 nodes as peers. |
| **That log, with positions gossiped between existing peers** | Chosen. An idle node sends one message of a few bytes a second. |

The price: the log and each node's marks are never truncated. They grow by one small record per operation.

Deleting the copy when the notice arrives is not enough. A voter that was down returns with settings that still allow its
region, learns of its removal, and only then leaves a retained copy. So a deletion stays pending until the replica is gone
or has applied the restriction.

## Order of a drop

Log entry, catalog record, notice. With the notice before the record, the replicas that could finish an interrupted drop
would already be deleted, and the name would be stuck. A forced drop has no such replicas, so it fences first and relies on
being run again.

## Recovery

Forcing a new configuration on the survivor would copy nothing. But it keeps the shard id, and retained copies would then
catch up by indexes of a lost history. Recovery is instead a restore whose source is a node's disk. That costs one full
copy, and needs no new Raft path.

The survivor's applied state is too old a source: the last acknowledged write reaches a follower's log a round trip before
its commit index does, and applying is not synced. The export therefore replays the whole log into a batch that is never
committed.

Gossip alone does not fence two old voters that restart together: they could elect a leader before the catalog answers
them. Making every restart wait for the catalog would give up "existing shards serve without it". Witnesses already clear
each boot, so their reply now carries the last fencing notice, and only a node that is behind waits. Two voters that never
stop cannot be fenced by anything, and the command says so.

Recovering the catalog in place was not attempted: the init record on every node fixes its shard ids. `backup --salvage`
into a new cluster was the way out, until [catalog-recovery.md](catalog-recovery.md).

## What went wrong

- A write to a loading shard was first retried until its deadline. From a distant node the last attempt was still in
  flight then, so the client got `UNKNOWN` for a write that could not apply. The leader's refusal is now final.
- The first recovery on real processes hung for 20 s. `Resolve` kept probing a leader that answered but had no replica any
  more, because only a failed attempt made the router doubt a leader. The virtual tests had missed it, since a client's
  read had always refreshed the route first.
- The router would have resent a write in doubt to the new shard of the same name, applying it twice. Found by reading.

## Do the tests detect anything?

Ten safeguards were removed one at a time. Seven removals failed a test as intended. Serving under a lease while loading
and reading a lagging voter for a backup were not caught, and pacing was caught only for a restore. The recovery test also
missed the absent boot fence, because a partition that it had left in place blocked the old voters anyway. All four tests
were tightened, and now catch them. 300 seeds of backup, drop and restore under loss, duplication, reordering, pauses and
restarts pass: `go test ./internal/lifecycle -run Cycle -seed-count 300`.
