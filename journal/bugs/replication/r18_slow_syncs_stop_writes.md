# With syncs of 0.35 s, a failover never restored writes

Status: partly fixed

**Found by** an independent check of congestion (a model), on real processes.

**Symptom.** With syncs of 0.26 to 0.35 s at both followers, no write succeeded in the 60 s after the leader's crash. Each was applied, and answered with `UNKNOWN`.

**Cause.** The rollback detector synced every 250 ms on the log's queue, which was then never empty. Each log batch took two syncs, and a write needs three batches within 1.8 s. Batches that only held responses back were synced too.

**Fix.** From 125 ms per sync, the detector's batches wait for those of the log, which carry its changes. Its periodic one waits until the disk has been idle for three syncs, and comes at least every 1.5 s. A batch that stores nothing is not synced.
The limits for a [slow leader](slow_disk_leader_keeps_role.md) had included the wait for the detector. They are now 200 ms for 2 s, and 125 ms for a campaign or a handoff.

That left 5.2 to 5.4 s on real processes, because the election and the first commit took six syncs in sequence, and other batches came between them. Four further changes remove that:

1. The router allows a forwarded write six of the leader's syncs before it repeats it. The repeats had been logged too, and kept both disks busy.
2. A vote counts at once. The batch with the winner's first entry stores the voters' write sequences, and until then the winner sends nothing to its followers and is not reported. So a crash leaves no trace of an election whose votes a rollback could hide.
3. A candidate whose log is durable sends its vote requests while it syncs its term. The same rule keeps it from leading in a term that it could forget. A handoff still waits for the sync.
4. From 125 ms per sync, an idle log waits a 32nd of a sync for further writes. The catalog's election began 2 ms after the shard's, and each step of one had waited for a whole sync of the other.

**Result.** On real processes, the first write succeeds after 3.7 s (one run). With syncs of 0.35 s, in 60 schedules in virtual time:

| Changes | First write | Schedules above 5 s |
| --- | --- | --- |
| None of the four | 3.8 to 7.3 s | 51 |
| 1 | 3.6 to 5.4 s | 44 |
| 1 and 2 | 3.6 to 5.3 s | 21 |
| 1 to 3 | 3.3 to 5.2 s | 10 |
| All | 3.0 to 3.8 s | 0 |

**Remaining.** With syncs of 0.4 and 0.45 s, at least a sixth of the schedules take 5.7 to 7.4 s. A write needs three syncs, each of which can wait for another batch, so it can miss its deadline of 1.8 s even without a failover.

**Test.** `TestFailoverWithSlowSyncsRestoresWrites` and `TestFailoverWithSlowSyncsIsTimely` failed before their fixes. `TestWinnerIsSilentUntilItsTermIsDurable` and `TestRollbackOfOneVote` fail without the rule of the second change.
`TestFailoverWithSlowerSyncsIsTimely` is expected to fail.

**Cost.** Reasoned: peers learn the sequence of an idle node with such a disk every 1.5 s instead of after every sync. A write waits up to 3% longer for such a disk, and a lost one is repeated later.
A candidate whose disk stalls just as it campaigns now takes the votes of that term, so another voter waits for the election timeout. No lease's duration has changed.

**On a busy machine.** At load averages of 60 to 170, 3 of 13 runs of the real-process case with syncs of 0.35 s took 5.2, 5.4 and 7.3 s, and the others 3.6 to 4.9 s. Four runs on a memory file system took 3.8 to 4.7 s.

The disk is not the cause. In 20 further runs, three took 5.1 to 5.5 s, and the disk's own syncs averaged at most 8 ms in the 14 that measured them.
The times have two modes. The new leader commits at about 3.7 s, just when each client's second write expires. If one of those writes is still pending, it succeeds then.
Otherwise the first success is that of a third write, which takes 1.4 to 1.7 s with such syncs. In the traced slow run, the writes expired at 3.33 and 3.72 s, a read succeeded at 3.72 s, and the next write at 5.26 s.

So this is the remainder above, which starts at 0.35 s. In virtual time, with both followers as readers, 30 schedules per case took this long:

| Syncs | Round trips | Schedules of 4.9 s or more | Maximum |
| --- | --- | --- | --- |
| 0.35 s | 60 ms | 0 | 3.8 s |
| 0.36 s | 60 ms | 1 | 5.4 s |
| 0.37 s | 60 ms | 2 | 5.0 s |
| 0.35 s | Those of `sunkv dev` | 10 | 5.2 s |

No further change was tried.
