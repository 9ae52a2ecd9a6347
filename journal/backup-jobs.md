# Backups as jobs of the cluster

## Problem

A backup passed through one node and one command into one file, at 226 to 301 MB/s for the whole cluster. That is 23 to 31 days for 600 TB, and a restart of the node ended it.
Every backup was a full one, and a restricted shard went into the same file as all others.

## Decisions

These options were compared by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who finds the shards? | One task per record shard of the catalog, which asks each shard's leader. | Each node saves the shards that it leads: a handoff between two nodes' passes omits a shard, and nothing proves completeness. |
| What is saved? | Records, from a snapshot of a replica. | Pebble's files: they mix all shards of a node, including restricted ones, hold three copies, and compactions rewrite unchanged data. |
| What is a change? | Records and tombstones after a Raft index, from staging's change index. | Content-defined chunks: they need a read of all data each time. The Raft log: it is truncated within minutes. |
| How is an unchanged shard found? | Its record sum and size are those of the base. | Its index is unchanged: every move and lease change adds an entry, so that would be rare. |
| Who drives the job? | The leader of the cluster shard, from one record there. | The command: a schedule needs a process that stays up, and so does a job of two hours. |
| How do tasks survive a restart? | They have no stored state. Each poll carries the whole request. | A queue on each node's disk: it needs its own recovery and cleanup. |
| When does a restore verify? | It reads a shard twice, and loads only after the first pass. | One pass: damage is then found in a half-loaded shard, which must be dropped before another backup can be used, and meanwhile reads as empty. |
| Where are the secrets? | In each node's environment. | In the ledger: they would be on the disks of five regions, and in the audit log. |

A restore does not take the URLs of regional destinations from the backup. They can name an endpoint, and the content of a bucket should not decide where nodes send signed requests.

## Wrong guesses

- The first design relied on each partition's listing to reveal a `file://` directory that the nodes do not share. That misses a shard whose leader also runs its partition, so the coordinator now looks for every manifest too.
