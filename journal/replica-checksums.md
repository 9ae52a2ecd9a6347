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
which also brings the warning back after a restart. Still open: a rebuild keeps no copy of the records that it replaces, nor does the removal of a quarantined replica;
and if two voters share damage without evidence, it is the good replica that stops serving.

The first version excluded it only from staged copies. With the planner on, a small shard's new learner caught up from it directly and returned the damage.
