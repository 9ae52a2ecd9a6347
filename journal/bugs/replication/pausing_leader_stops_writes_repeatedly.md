# A leader with long repeated pauses stopped writes, and a pin gave it the shard again

Status: fixed

**Found by** an independent check (a model), which saw a gap of 15 s in a pinned shard. A sweep of pause and run times then showed three causes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With pauses of 1.3 s and runs of 0.55 s, one client had a gap of 23.6 s on real processes. | Only a run under 500 ms made a pause count as repeated. | Any run that is shorter than the pause, up to 1.5 s, does. |
| With pauses of 1.2 s and another node down, the gap was up to 14.6 s in virtual time, and 6.9 s on real processes. | The node [kept its node leases](delayed_leader_never_steps_down.md#with-another-node-down) and stepped down. But the follower had closed its contact in each pause, and dropped the release of its vote grant. | The node asks for no renewal after its second pause, so its leases lapse once. |
| A pinned shard had up to 80 changes of its leader in 2 minutes, with gaps up to 8.2 s. Intermittent delays did the same. | A pin overrides the hold-down, which also misses short faults. | A node that was silent or slow twice within 5 s gets no pinned shard and no failback until it has been healthy for 5 s. |

**Tests.** `TestLeaderThatIsMostlyPausedIsReplaced`, `TestLeaderWithLongPausesIsReplacedWhileAnotherNodeIsDown` and `TestPinHandsNoShardToAFlappingNode` in `test/protocol` failed before the fix.
The longest gap in 312 virtual runs is now 3.8 s. In six runs on real processes, with four shards and one sequential client each, one first gap was 5.4 s, and no other exceeded 3.9 s.

**Limit** (reasoned). The leases lapse once per series of pauses. A node that wins an election later in the series, with the longest log, depends on its release again.

**Cost.** If the pausing node is one of a shard's last two voters, its longest gap rose from 1.7 to 2.4 s with regular pauses (`TestPausingLeaderServesWhileAVoterIsDown`),
and from 2.1 to 3.8 s with irregular ones. That applies only [while a third region is reachable](pausing_leader_loses_needed_lease.md).
