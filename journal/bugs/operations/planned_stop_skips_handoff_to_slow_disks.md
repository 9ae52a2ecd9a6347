# A stopping leader made no handoff to followers with slow disks

Status: partly fixed

- **Found by** an independent check of slow nodes (a model), on real processes.
- **Symptom.** Each sync of both followers took 0.15 s. The leader's planned stop took 16 s and ended without a handoff, so reads failed for 4 s.
- **Cause.** [An earlier fix](../replication/slow_disk_leader_keeps_role.md) refused every handoff to a voter with a much slower disk.
- **Fix.** A leader whose node is stopping or being removed accepts such a voter, unless a faster one could take over.
- **Test.** `TestStoppingLeaderHandsOffToTheFastestDisk` fails without the fix. The original script now stops in 3 s, without an error.
- **Cost.** None.

## Slower disks

At `44e360f7`, a handoff still failed from syncs of 0.2 s. Later changes, probably [those for slow syncs](../replication/r18_slow_syncs_stop_writes.md), moved that limit to 0.5 s. There, the target's acknowledgements
are late under writes, so it keeps no read grant, and the handoff expired while it waited for one.

The table has the handoffs within 15 s among ten seeds, and the slowest of them. The runs were in virtual time, with three regions and a write every 50 ms. None ran on real processes.

| Each sync of both followers | 0.2 s | 0.3 s | 0.4 s | 0.5 s | 0.6 s | 0.8 s |
| --- | --- | --- | --- | --- | --- | --- |
| `44e360f7` | 8, 10.8 s | 0 | 0 | 0 | 0 | 0 |
| Before the second fix | 10, 1.4 s | 10, 2.0 s | 10, 2.8 s | 0 | 0 | 0 |
| Timeouts of 12 s and 3 s, instead of 3 s and 1.5 s | 10, 1.4 s | 10, 2.0 s | 10, 2.8 s | 0 | 0 | 0 |
| A slow disk needs no read grant | 10, 1.3 s | 10, 2.0 s | 10, 2.7 s | 10, 2.6 s | 10, 2.8 s | 6, 14.7 s |
| Both | 10, 1.3 s | 10, 2.0 s | 10, 2.7 s | 10, 2.6 s | 10, 2.8 s | 10, 4.0 s |

- **Second fix.** A leaving leader does not wait for the read grant of a target whose syncs take 375 ms or more. The prototype in the table did so from 125 ms, where the grant is still attainable.
  `TestStoppingLeaderHandsOffToSlowDisks` fails without it.
- **Its cost** (reasoned). Such a target serves no read until it has won.

## Syncs of 0.8 s and more

The target needs up to three syncs before it can ask for votes, so the transfer timed out. Longer timeouts for all handoffs would double the time for which any failing one blocks writes.

- **Third fix.** Only where the second fix applies, each phase gets the time for three of the target's syncs, up to 3 s.
- **Test.** `TestStoppingLeaderHandsOffToStalledDisks`, and the case of 0.8 s in `TestStoppingLeaderHandsOffToSlowDisks`, fail without it.
- **Its cost.** A failing handoff to such a target blocks writes for up to 4.5 s.

Each cell has the range of ten seeds in virtual time. A follower's client wrote and read every 50 ms, and the leader exited 0.5 s after its drain.

| Each sync of both followers | 0.8 s | 1 s | 1.3 s | 1.5 s | 2 s |
| --- | --- | --- | --- | --- | --- |
| New leader, before | 6.9 to 14.8 s | 13.8 to over 15 s | Over 15 s | Not run | Not run |
| New leader, after | 2.5 to 4.0 s | 6.2 to 7.2 s | 3.4 to 9.4 s | 10.7 to 12.7 s | 10.2 to over 15 s |
| Longest gap between reads, before | 4.2 to 5.7 s | 4.2 to 5.2 s | 6.0 to 16.7 s | Not run | Not run |
| Longest gap between reads, after | 0.9 to 1.6 s | 1.1 to 2.0 s | 1.4 to 2.6 s | 3.0 to 15.6 s | 4.2 to 28.7 s |

**On real processes,** an independent check (a model) measured longer gaps between a follower's reads: 3.4, 5.3 and 5.3 s with syncs of 0.8 s, and 5.3 s with 1.2 s. `44e360f7` had 7.4 s.
The difference from virtual time is not traced, and no test shows it.

**Limit.** With syncs from 1.5 s, which is the length of a node lease, a handoff is unreliable. In every column, that client's writes time out once the only fast disk has left, with or without a handoff.
That is [the limit of slow syncs](../replication/r18_slow_syncs_stop_writes.md), which an earlier handoff reaches up to 12 s sooner. `TestStoppingLeaderHandsOffBeyondNodeLease` is expected to fail, with syncs of 3 s.
