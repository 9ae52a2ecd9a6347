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
