# Simulating damaged volumes and wrong clocks

**Problem.** 100,000 seeds passed at `0cdcc34`, yet four short schedules lost data there. The simulator damaged one disk once, never at the instant that mattered,
kept no node away beyond the repair time, and had no oracle for time.

## What may be combined

With several damaged volumes, some losses are legitimate. Two designs were considered: inject anything and excuse violations afterwards, or refuse the damage that would
justify one. The first needs to know which logs had each entry, which ties the simulator to the stored format. The second needs only applied indexes, and was chosen:

- Any number of wipes, and any damage to one host, may cost a quorum but never justify a wrong answer.
- A rollback combines with damage to another host only while a third volume has applied every entry.
- A restore of all volumes takes place only if nothing was applied since the first snapshot.

Independent faults would rarely align a rollback with the failure of the only other voter that has a write, so one fault kind draws that pair, the partition, the instant and the second outage.

Three first guesses were wrong, and each gave false reports in 10,000 seeds: a second rollback was judged by what had survived the first (it must be the highest index ever applied);
the entries that a salvage replays counted as committed; and the simulated operator did not know that a wipe also removes the ids that its volume had abandoned.
Bursts of 40 writes to one string made the linearizability search time out, so bursts go to streams.

## On the old code

The simulator of `a04e66d` was copied into `444108c`, which behaves as `0cdcc34`, without the calls that do not exist there (accepting a loss, a clean stop, checksums and two thresholds).
Seeds 1 to 2,000 gave these failures. A lost write was attributed to the timeout if it did not recur once the timeout was removed from that code.

| Failure | Seeds | First ones |
| --- | --- | --- |
| A minority of wrong clocks expires a key early | 2 | 543, 1094 |
| A minority of wrong clocks applies a `ONCE` block twice | 2 | 44, 773 |
| Steps of any clocks apply a `ONCE` block twice | 25 | 36, 110 |
| One rollback loses a write, without the timeout | 3 | 386, 1247 |
| A rollback loses a write after the repair timeout | 13 | 72, 144 |
| Restored snapshots erase a shard | 17 | 34, 75 |
| An intact node is evicted, as after the reuse of its address | 148 | 45, 52 |
| Not classified | 11 | 399, 436 |

## A forgotten vote

At `8edaaa7`, seed 68710427 elected two leaders in one term. A candidate counted a vote, and crashed 5 ms later, before it had stored the voter's write sequence.
The voter was rolled back to before its vote, passed the candidate's check, and won the same term with the third voter. The candidate's disk was intact and no loss was accepted,
so the oracle was right. No write was lost in that run, but two leaders of a term can send different entries with the same term and index.

Only append responses waited for the sender's sequence to be durable. Granted votes now wait too, which adds one local sync to an election or a handoff.
That changes the seed's timing, so `TestRollbackOfOneVote` also scripts the schedule.

## The production engine

A tenth of the seeds open the real store on Pebble's crashable file system. Mirroring every batch into the memory engine would have made their crashes exactly repeatable,
but that wrapper would have to follow every change of the engine's interface, so it was not built. The memory engine keeps the other seeds deterministic.

## What it found in the new code

All of these cost availability. None lost a write or gave a wrong answer.

| Failure | Share of seeds |
| --- | --- |
| A stall of a long apply task went unnoticed, so its leader kept the lease and served no write. | 1% |
| A rolled-back node at a new address could not join without the catalog, whose restarted voter waited for that node's former id. | 0.2% |
| A learner of the catalog was planned twice, so every change of that shard was refused and a lost member stayed. | 0.15% |
| After two rollbacks, a node answered only for one of its former ids. | 0.05% |
| A node that was declared lost got no round trips until the catalog recorded its return, and never became ready. | 2 seeds |
| A deposed leader with a stalled log and a full write window refused writes at once, so senders never searched for its successor. | 1 seed |
| A voter waited 4 s before a full copy, for a source that needed a copy itself. | 1 seed |

One seed drew a node window of 4 KiB for 24 shards, less than the writes that measure recovery, and one shard got no share of it for 2 s: shards poll for
the node's window and are not queued. The smallest window now grows with the number of shards. The unfairness remains.

## A later review of the narrowings

| Narrowing | Verdict |
| --- | --- |
| A second rollback needs a third volume with every applied entry | Sound, but together with a restore that allowed no write, it exempted [restored witnesses](rollback-confirmation.md). A new fault restores all hosts but one member after a write. |
| A salvage's replay is hidden from the oracle | Sound. It also hides live replicas for that time, but their digests and checksums are compared afterwards. |
| Leaders on damaged hosts are forgotten | Too wide: it excused a forgotten vote if the second damaged host had no voter of that shard. It now needs one. |
| The operator accepts the loss of ids that no volume has | Sound. It never acts after a rollback combined with other damage, so it excuses no loss. It now uses the arguments that the node reports: with the host's name, it missed an id that was never admitted. |
| Join addresses follow their hosts | Sound. An empty disk has no other way to find the cluster. |
| A node that has not joined is not timed | Sound. It must still be ready in the convergence phase. |
| The write window grows with the shard count | It hid the starvation above. Shards have since been queued, so the bound is removed. |
| Bursts go to streams | Sound. The oracle checks their order at every apply, and the limit is the history checker's. |

The new fault occurs in 1.3% of seeds. If rebooted witnesses count again, it loses a write in 1 of seeds 1 to 3,000, so the scripted tests are the stronger guard.
The test that pinned seed 68710427 no longer failed without its fix. The mutant `deferred_vote` of `TestRollbackOfOneVote` replaces it.
