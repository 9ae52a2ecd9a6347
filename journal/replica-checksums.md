# Replica checksums

**Problem.** A rollback that the detector gave up on left replicas with different records at one index, and nothing reported it.
Pebble's block checksums find damaged files when they are read, but not a wrong copy, a lost write or an apply that differs between nodes.
A node holds 1.9 TB in tens of thousands of replicas of up to 30 GB, and leaders move several times a day.

## Reaching one index

| Option | Verdict |
| --- | --- |
| A digest that each write maintains | It describes the writes and not the stored records, so it misses lost and wrongly copied ones. It also costs every write. |
| A log entry at which every replica takes a snapshot | It costs three syncs in an idle shard, and one snapshot of 30 GB would be held for an hour at the background rate. |
| Compare only records whose index is at most some bound | It needs tombstones, which each node sweeps at its own time. |
| **The leader names its last index for each range of 8 MiB, and each member ends an apply batch there** | Chosen. The request travels ahead of the appends that would commit more. A member that is past the index says so, and the range is repeated. |

The checksum covers live keys and values only, so it is independent of the record layout.

## Schedule

A cursor per node would miss a shard whose leader moves daily in step with it, and would start again after each restart. Instead all nodes derive
one cursor over the random shard ids from cluster time, with a period of a week. That is 1.9 TB / 604,800 s = 3.1 MB/s per node by calculation, with one timer
per node that fires once a minute. A node coordinates at most 8 MiB/s, eight times its average. A shard without a leader in its minute, or whose
coordinator restarts, waits for the next week. A node that starts also checks a random 1 GiB of its replicas.

## Repair

| Option | Verdict |
| --- | --- |
| Remove the replica and add it again | A region of one node has nowhere to put the third voter meanwhile, and the retained copy would bring the damage back. |
| Rewrite the differing range through the log | A key that is written between the comparison and the entry cannot be corrected, so a hot counter stays wrong. |
| **Copy all records into the spool, and install them as a Raft snapshot** | Chosen. The old records and the log stay until the copy is complete, and it needed no change to copying. |

Raft accepts a snapshot only beyond the log, so the follower takes no entries meanwhile. It asks the leader four times a second whether the others
can commit, and otherwise returns to its old records within 1.5 s. A leader that differs hands off first.

A majority alone is weak evidence here: voters are copied from each other daily, so two of three can share one damaged ancestor. Two more signals
block an automatic repair: the minority's records add up to the size in the applied state and the majority's do not, or the minority has a higher sum
of record indexes in a differing range, which is what a write that the majority missed looks like. The first version of the test expected an extra record
in a busy shard of two ranges to be repaired. That was a wrong guess: the size is known only if all ranges are read at one index, and without it an extra record
equals one that the majority lost. An operator decides those cases. One case remains wrong: a value that changes without a change of length or index, and is copied
to a second voter before the next check, outvotes the good replica.

## Quarantine

A replica that was outvoted without evidence kept answering until an operator acted.

| Option | Verdict |
| --- | --- |
| Rebuild it on the majority alone | It may be the only good replica, and a rebuild erases it. |
| Fence it | The shard would have two voters meanwhile, although the replica's log is intact. |
| A mark on its own disk | Other nodes would still hand it the leadership, and copy from it. |
| **A list of replica ids in the shard's settings** | Chosen. The replica votes and logs, redirects requests, hands off if it is elected, and is no source for a copy or a backup. |

Without a majority, or with evidence against it, all replicas are listed: an error is better than a wrong answer. The leader checks such a shard again every minute,
which also brings the warning back after a restart. If two voters share damage without evidence, it is the good replica that stops serving.

The first version excluded it only from staged copies. With the planner on, a small shard's new learner caught up from it directly and returned the damage.

## Archives

A rebuild erased the records that it replaced, and so did the removal of a quarantined replica. Evidence can mislead: two voters with the same wrong value at a higher
index look newer, so a background check overwrote the only intact replica. `TestRebuildArchivesTheOnlyIntactReplica` is that schedule.

| Option | Verdict |
| --- | --- |
| Never rebuild in the background | `shard check` would still erase, and the planner still removes replicas. |
| Keep the replica as an orphan | An orphan occupies the shard's keys on its node, so a region of one node could never get its voter back. |
| Keep only the records that differ | Small, but they are no state of the shard: a collection's header would not match its members, so nothing could restore them. |
| Write a backup file beside the store | Not atomic with the installation, and outside the purge that bounds residency. |
| **Copy the records under their own prefix first** | Chosen. The batch that installs or removes also stores the archive's cursor, and the merge or deletion waits for it, also after a crash. |

A rebuild now needs free space of twice the replica's size, and waits otherwise. A replica that always differs would add an archive every minute, so a background check
rebuilds only on a node without an archive of that shard. Recovery uses an archive only by id, or if nothing else remains, because most archives are the damaged side.

The other automatic deletions, by reading:

| Path | Finding |
| --- | --- |
| A snapshot catch-up of a quarantined replica | Overwrote its records with the majority's. It now archives. |
| The leader's confirmation that a quorum has an orphan's or a copy's data | Counted quarantined members. It no longer does. |
| Removing a suspect learner, purging an orphan, or restarting a copy after a waiver | They delete only writes whose loss an operator has accepted. Archiving them would double the disk use of every restored node after one waiver. |
| Updating or restarting a retained copy | A reachable member is ahead of it at that moment. |
| Removing a replica whose difference no check has found, or that fails before it applies its quarantine | It becomes a retained copy and can be evicted. Closing that needs a checksum pass before every move. |
| The planner's deletion of a copy | Only outside the allowed regions, after `shard restrict`. |
