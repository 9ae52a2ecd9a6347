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

## Measurements

`go test ./test/backup -run '^$' -bench Jobs -benchtime 1x [-s3=false]` uses 24 shards with 988 MB of incompressible values of 1 KB. Three nodes, SeaweedFS and the client
shared **four cores** of a host with a load average of 80 to 140, with all data in memory. The two columns alternated, three runs each.

| | Encrypted, to SeaweedFS | Unencrypted, to a directory |
| --- | --- | --- |
| Full backup, MB/s per node | 44, 43, 49 | 147, 124, 138 |
| The nodes' CPU seconds per GB | 8.1 to 8.6 | 5.2 to 5.3 |
| Read p99 meanwhile, ms (1.5 to 4.0 before) | 10.5, 10.7, 8.3 | 13.9, 10.4, 9.7 |
| After 1% of changes | reads 1.07%, writes 1.01% | reads 1.07%, writes 1.00% |
| Without changes | no record, 0.6 to 0.7 s | no record, 0.8 s |
| Check, MB/s per node | 132, 136, 129 | 129, 138, 131 |
| Restore, MB/s per node | 15, 20, 21 | 21, 21, 19 |
| The nodes' CPU seconds per restored GB | 48 to 60 | 47 to 53 |

- The four cores limit the rates. By CPU time, an encrypted backup at 100 MB/s takes 0.8 to 0.9 cores per node. Its profile has 22% in MD5, which S3 needs, and 7% in encryption.
- The read p99 misses 10 ms while the cores are saturated. With `-max-rate 50` and 617 MB to a directory, it was 4.2 ms in three runs.
- A restore misses 100 MB/s per node here, and would need about 5 cores per node for it. A check takes 4 to 7 of its CPU seconds per GB, and the rest is the [load through three Raft logs](restore-speed.md).
- 6,000 shards of 10 KB, in one run with SeaweedFS: 615 shards a second for a full backup, 5,700 unchanged, and 380 for a restore. With one of ten keys changed, it read all records and wrote 27%,
  because a shard under 256 KiB has no change index, and an encrypted object has a header of 1.6 KB.
- Growth with the number of nodes was not measured.

Six emulated regions ran 4 minutes of mixed writes, expiries, a move every few seconds, and a kill, pause or partition every 12 s. Every backup that started was complete, every check that started
matched the record sums, and a restore of the last one had every write that was acknowledged before its start.

## Wrong guesses

- Shard ids and epochs seemed to identify a history. They do not after a [rollback of all disks](bugs/backup/backup_extends_discarded_history.md).
- Stale tasks seemed harmless, as they are in a backup. In a restore, one [outlived its cancellation](bugs/backup/canceled_restore_job_continues.md).
- A part's buffer grew by doubling, and clearing it was 22% of a backup's profile. Allocating it once made no difference beyond the noise: 8.7 and 9.8 CPU seconds per GB before, and 8.1 to 9.4 after.
- The first design relied on each partition's listing to reveal a `file://` directory that the nodes do not share. That misses a shard whose leader also runs its partition, so the coordinator now looks for every manifest too.

## The tests without their fixes

The tests that `test/backup` got with the fixes of the bugs in `bugs/backup` were run with the binary of a commit before their fix, and each failed there or with one of these changes.
That was one run each, and it does not cover the tests of other packages.

| Test | The change with which it fails |
| --- | --- |
| `TestSlowVerificationDoesNotDelayARestore` | Checks and retention share the throttle of a restore, which then does not end within 75 s. |
| `TestRestoreSurvivesARollingReboot` | A job does not update its memory ids. |
| `TestBackupThatARollbackResumesOmitsTheDiscardedHistory` | A partition reads its checkpoint from the store, whatever the ledger has. |
| `TestRetentionKeepsABackupThatAnotherClusterRestores` | A restore writes no lease. |
