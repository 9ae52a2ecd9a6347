# Independent checks of the first changes of version 7

Two models that had not written the code tested real processes, at commits from `04edc13a` to `ca904dc6`. They found four bugs, of which two are fixed, and a fifth by reading.

| Find | Status |
| --- | --- |
| [Readiness after a short planned restart](bugs/placement/planned_restart_is_ready_without_read_leases.md) | Open |
| [A wait that begins in a missing shard](bugs/blocking-reads/wait_in_missing_shard_ignores_history.md) | Open |
| [A tail after a drop](bugs/blocking-reads/go_tail_misses_restore_after_drop.md) | Fixed |
| [A restriction in a later backup](bugs/recovery/recovery_lifts_restriction_of_later_backup.md) | Fixed |
| [A request that a worker still uses](reads-off-the-loop.md#a-later-correction) | Fixed |

## What held

- **Histories.** Eight runs had 2.05 million operations, 128,000 acknowledged writes and about 190 faults, and no violation. Two mixed `ddc51136` with the new binary, switched binaries 18 times and finalized under load. Two ran under the race detector.
  The checker caught six of seven planted errors. It missed a read that was moved by 20 s, and nobody checked whether that key had changed meanwhile.
- **`ONCE`.** None of 35,610 repeats was applied again across 25 drops with kills and pauses.
- **`HISTORY`.** All 24 waits got it at a drop or a replacement, and none at a move.
- **Recovery.** Eleven shards were loaded from later backups, and five were rightly refused.
- **Compression.** An upgrade, a recompression, a rollback to `ddc51136` and finalizing gave no mismatch in 72,000 reads.

## Seeds and guards at `4911321f`

20,000 fresh simulator seeds from 270123000000 gave no wrong answer. One, 270123009127, took 12.7 s for a new shard's first write, after long isolations and with the outgoing messages of the catalog's former leader blocked. It was not traced further.

Three of the four guards ran with `sunkv bench chat`, alternately with `ddc51136`, on the seeds 7301 to 7303. They ran at the same time, on 10 to 12 cores each of an otherwise idle machine with 32 (AMD EPYC). No run had an error or a violation.
The host withheld 804 s of processor time from the first run of `ddc51136`, and 8 to 93 s from the others, so that run's slow reads show no gain. `small-irregular` did not run.

| | Slow reads, % | Remote reads, % | Write ratio | MB between regions |
| --- | --- | --- | --- | --- |
| `surprise`, `ddc51136` | 2.00, 1.69, 1.49 | 0.86, 0.87, 0.92 | 4.67, 4.82, 4.89 | 37.7, 38.1, 38.5 |
| `4911321f` | 1.80, 1.74, 1.48 | 0.86, 0.91, 0.92 | 4.66, 4.83, 4.90 | 37.6, 38.0, 39.0 |
| `machine-failure`, `ddc51136` | 3.57, 2.26, 2.37 | 1.85, 1.58, 2.06 | 1.69, 1.70, 1.57 | 664, 664, 663 |
| `4911321f` | 2.76, 2.32, 2.37 | 1.96, 1.64, 2.07 | 1.62, 1.73, 1.60 | 665, 665, 663 |
| `overlap`, `ddc51136` | 1.30, 0.53, 0.74 | 0 | 2.37, 2.24, 2.25 | 45.9, 48.0, 49.7 |
| `4911321f` | 0.59, 0.54, 0.75 | 0 | 2.30, 2.27, 2.30 | 45.9, 47.9, 49.6 |

No guard is worse by more than about 3% on any seed. The remote reads, which are a part of the slow ones, are 5% to 6% higher in two of nine pairs.

## Leads that were not traced

- Go subscribers missed 1 to 159 messages during faults in four runs. One gap of 44 followed only a partition of 1.9 s. They were not matched to the permitted cases.
- A follower that restarts during a cut link of 10 s stays unready for 18 to 21 s, probably because its queries back off.
- With an unresponsive S3 store, `shard recover --ignore-backups` takes 40 s, and its plan says "refused" although it succeeds.
- By reading: a planned stop does not wait for the leases of returning holders. Readiness ignores the reads of leased caches. A recovery keeps only the newest backup request of each destination, so a later backup can count as unreadable.

Not tested: the Go client's return on readiness, HAProxy, the expiry of unused grants, `accept-loss` with caches, clones, encrypted backups in a recovery, and VMClock.

## Verdicts on changed tests

| Check | Verdict |
| --- | --- |
| `TestFullDisk`, `readBackup`, the simulator's `abandonment.go` | Stricter. `readBackup` reaches its refusal only by chance. |
| The simulator's `recovery.go`; its `partial_restore.go` | As strict; narrower, to the documented fault model |
| `TestShardsOfALeaderShareTheBoundOnUnexpectedlyLargePops` | Looser with three or more early shards, but has ten seeds and a mutant |
| `TestLoadPerNodeInRegionsOfUnequalSize` | Looser: it exempts the relays that paused witnesses require. |
| `TestRegionReturnsAtPeakOnSlowerLinks` | A tighter bound, but its known bug may now be absent without failing it |
| `.ci/run` | Weaker on a machine that has recorded caught mutants. `.ci/run-long` restores that. |
