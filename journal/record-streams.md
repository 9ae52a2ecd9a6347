# One record stream for staging, backups and recoveries

**Problem.** Exports had their own transfer protocol: one call per chunk, a seek after each loss, and records split across chunks. Its replies bypassed the pacer that
spaces staging's fragments and yields to live traffic. Copies of key ranges and incremental backups would have needed a third protocol.

| Option | Result |
| --- | --- |
| Run a backup as a staging pass | Not built. A pass continues on another snapshot after a loss, and its receiver writes only to the store. |
| Share the sender, and reopen a lost stream at a key of a retained snapshot | Not built. It keeps the table of exports, and a record of 28 MiB starts again after each loss. |
| **Share the scan and the sender, which can keep unacknowledged chunks and repeat them from an offset** | Chosen. An export reads each record once, which also simplifies its record sum. |

[Record streams](../docs/internals/record-streams.md) describes the result. Moving staging onto it left the fingerprints of 200 seeds equal.

## Measurements

These are three alternating runs of `sunkv dev --policy static` on four cores of a busy machine, in seconds. The large shard has 200,000 values of 1,000 hexadecimal digits.

| | Before | After |
| --- | --- | --- |
| Backup of the large shard at its leader, median of three | 1.49, 1.51, 1.87 | 0.86, 1.06, 1.02 |
| The same from Frankfurt | 8.56, 8.49, 8.70 | 8.51, 8.30, 8.19 |
| Backup of 200 shards of 10 kB from Frankfurt | 7.49, 7.47, 7.42 | 7.32, 7.44, 7.29 |
| Restore of the large shard | 7.51, 7.57, 7.52 | 7.37, 7.41, 7.83 |
| Restore of the 200 shards | 3.06, 2.80, 2.85 | 2.86, 2.87, 2.88 |

In `TestTransfersLeaveTheLinkToLiveTraffic`, a backup still uses 77% of a link of 10 Mbit/s. The slowest read across that link fell from 92 to 63 ms, at a round trip of 60 ms.

The first version granted credit only if a whole grant fitted in the window. Fragments do not end at grants, so up to one of 32 grants was missing, and
the backup from Frankfurt took 8.77, 8.60 and 8.59 s against 8.33, 8.48 and 8.54 s. A grant now needs only a window that is not full.

## What stays separate

- **Restores** pass through the Raft log, so they keep their permits. The queue that orders those is now `bandwidth.Queue`, and downloads use it too.
- **Staging's receiver** divides credit by deadline, disk space and source. A download needs none of that.
- **Chunk formats** differ: a pass carries indexes and tombstones, and a backup file does not.
- **Spools** are no `Source`, because nothing sends one.
