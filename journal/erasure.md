# Node identity, and when data may be deleted

## Problem

Four schedules destroyed data or evicted a healthy node at 0cdcc34, under default settings.

| Schedule | Cause |
| --- | --- |
| All nodes are restored from snapshots taken 1 s apart | A node that found its disk old deleted every replica. Five of six nodes did. |
| A rolling restart runs on unmounted volumes, and the volumes return | The empty directory retired the old id for good, and the returning disk deleted itself. `/readyz` passed long before the repair. |
| New nodes get the addresses of stopped ones | An address retired the id that had used it. |
| A copy of a running node's directory starts | Peers replaced the original's connections and address with the clone's. |

Each deletion rested on a guess that the other voters were healthy. Random faults never found this, because they damaged one disk at a time.

## Identity

Raft's safety does not depend on the list of members: an intact disk may always vote under its id. Retirement had to be final only because
peers forgot what they had seen of a retired id, and so could no longer check its disk.

| Option for an empty directory with a member's name | Verdict |
| --- | --- |
| Retire the old id, and keep its data for `shard recover` | Loses nothing, but turns a forgotten mount into a recovery of every shard. |
| Refuse it until the old id is lost | Takes no data onto the wrong volume, but leaves each shard of a really replaced disk with two copies for five more minutes. |
| **Replace the old id reversibly** (chosen) | Repair starts at once. Peers keep their evidence, so the old disk passes the usual check and votes again. |

A replaced node needs no catalog to vote, which matters because the catalog's quorum may include it. It gets its name back once the successor is silent. Letting the
older id always win was rejected: a forgotten machine would displace its healthy replacement. Ids that 0cdcc34 superseded stay retired, since the evidence about them is gone.

A clone is stopped twice. It first asks who answers at its stored address. If it cannot reach that address, or has the same one, peers reject its connections while
another boot of that id sends them heartbeats. It exits after 3 s of rejections, unless peers send heartbeats to it, as they do to the original.
A single rejection proves nothing: a peer that resumes from a pause reads the buffered heartbeats of a dead boot.

## Orphans

| Option for the replicas of an old disk | Verdict |
| --- | --- |
| Turn them into retained copies | The first plan, since repair would copy only changes. It drops the log, where a follower holds acknowledged writes that it has not applied. It is also unsafe: after an operator accepts a loss, one index can denote two entries, and a copy of the changes would build a wrong replica. |
| Move the directory aside | Doubles the disk use, and nothing could read or free it. |
| **Load them fenced** (chosen) | No new stored format: a replica is an orphan if its own configuration lists it under another node id. Salvage replays its log. |

An orphan is deleted when the holder of the shard's lease reports that a quorum, without the orphan's id, has acknowledged the orphan's last index or the whole log. A live leader alone
is not enough: the third voter may lag, and the leader would then have the only copy. Repair still copies the whole shard, as before.

Without a catalog, nodes with new ids cannot join, so salvage and recovery also ask whoever answers at the address of a silent member, and whoever has asked to join.

## Every path that deletes

| Path | Why it is safe |
| --- | --- |
| Abandoning or removing a node id | Deletes nothing now. |
| Removal of a replica | A quorum has committed the removal, and so has every earlier entry. The records become a retained copy. |
| Eviction and expiry of a copy; restart of a copy whose sources are behind | The quorum that had the data may be gone since. On unmounted volumes, two of a shard's three surviving copies were retained ones. These paths now always ask the leader. Asking only after known failures in two regions [lost writes](bugs/recovery/eviction_trusts_failure_view.md). |
| Updating a copy; its restart because tombstones were swept | A leader asked for it, and the source is ahead. Until the pass ends, the copy is no source. |
| Installing a snapshot | The complete spool is durable first. |
| Sweeping tombstones, truncating a log | Delete no live record, and no unapplied committed entry. |
| Drop, recovery, restriction | An operator's command, committed first. |

## The restart gate

`/readyz` has two users with opposite needs. A rolling restart must stop while any shard lacks a voter, and a load balancer must keep every node that serves.

| Option | Verdict |
| --- | --- |
| Check the node's own replicas | An empty disk has none. |
| Fail whenever any shard lacks a voter | One failure would make every node unready. |
| **Ask all nodes after a start, and then stay open** (chosen) | A node that restarts during an outage stays unready, so `/readyz/serving` keeps the earlier meaning. |

Each shard must be seen complete once, not all at one instant: with millions of shards some handoff is always under way. The asking node holds the cursor of each scan,
with at most 32 pending shards, so a request stays under 300 bytes and the answering node keeps no state.

The gate first needed one instant without a suspect node, in each of its rounds. With 1,000 machines some node is always pausing. It also opened once a node
that had failed after its scan was declared lost, although that node's shards then had two voters.

| Option | Verdict |
| --- | --- |
| Check only the shards of the restarted node | Always opens, but the next node may share a shard with a failed one, which stops that shard. |
| Ignore every node that was scanned once | A rebuild takes an hour, and a failure during it would go unnoticed. |
| **Ignore pauses of under 2 s, and scan again after a longer one** (chosen) | A silent node is skipped, and the other voters report its shards. That needs the silent nodes to be in one region. |
| **Ask the node that stops next** (also chosen: `/readyz/stop`) | While a failed voter exists, some next node is unsafe, so no answer of the previous node can be both safe and useful. This check asks only the voters that share a shard with it. |

## Serving kept data again

After restored snapshots or unmounted volumes, serving again took `accept-loss`, `catalog recover --force`, and one `shard recover` per shard, whose names no command listed.

| Option | Verdict |
| --- | --- |
| Recover a shard automatically once the orphans of all its voters answer | The nodes have proof that their disks are old, and the volumes that they replaced may hold acknowledged writes. |
| Let the current members verify a returned volume, without the discarded witnesses | Loses a write. In `TestReturnedVolumeWaitsForTheTemporaryDirectories` the witnesses answer as in the harmless schedule, and an intact temporary directory has a newer value. Once the wait is ended, the shard serves the old one. |
| **`sunkv recover`** (chosen) | One plan and one confirmation. Candidates are the names that some node holds and none leads, which needs one message per node and no catalog. Without `--force` it gives up no silent member. |

On real processes, one run each: six snapshots went from 0 of 1 readable shards to a healthy cluster in 16 s, and three unmounted volumes from 92 to 100 of 100 in 11 s.
A joining node with orphans now counts as its silent predecessor in the catalog's evidence, so snapshots need no `--force`.

## What remains

An operator who ignores the gate can let repair move two voters of a shard onto temporary directories, and then discard both. With 8 s between restarts, that happened to 1 to 6 of 100 shards.
Its intact disks cannot prove that no write followed, so it needs `shard recover`. The last node can also have had those directories as its witnesses, and then waits for `node accept-loss`.

`test/mutation/erasure_test.go` has a mutant for each rule but the two about clones, which have tests on real sockets.
