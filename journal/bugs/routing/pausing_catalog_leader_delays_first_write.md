# A first write takes over 5 s if the catalog's leader keeps pausing

Status: partly fixed

**Found by** a simulator sweep (a model): seed 8200013239 at `cdf937e`, the only failure of the 20,000 from 8200000001.

**Symptom.** In three regions, both nodes of the catalog leader's region began to pause repeatedly. A write that created a shard had not succeeded 5 s later. Nothing was lost.

**Cause.** The leader's node leases ended 2.6 s after the first pause began, against 1.5 s after a crash. The catalog's election and write then took 1.8 s, and the new shard's election and write 0.8 s.
As in ["A first write took over 5 s"](first_write_exceeds_bound.md), those steps leave no room for a late start.

The first pause of 1.1 s looks like a single one, so the node renews its leases when it resumes, and withholds renewal only after the second. No peer needed it for a quorum, so the third-region rule
had no part. The election also lost 0.25 s to a pre-vote that arrived just before the voter's node lease ended, and 0.2 s to a rejected first append.

**Fix.** A voter whose vote completes a quorum reports the candidate as the leader at once, as the former leader of a handoff does. Requests then follow the vote, instead of waiting a round trip for the first append.
If the candidate loses, it refuses them. The margin stays small, because the late start and six round trips remain.

**Failed attempts.** None was kept.

- The leader stepped down after its second pause instead of its third. Scripted schedules with pauses of 0.9 to 1.3 s were no faster.
- A voter kept an early pre-vote, and answered it when the node lease ended. That saved the retry in a scripted election, but the seed still missed the bound, and the schedule below was no faster.
- A creation had 5 s from its first call of the catalog, so that it was not repeated after 2 s. The schedule below was no faster, and an isolated node's error lost its cause.
- The node withheld renewal after its first pause. The schedule below then took 3.7 s instead of 4.9 s, and 4.8 s instead of 5.7 s with round trips of 400 ms.
  But a single pause of 1.1 s caused a failover in 10 of 10 seeds, and one of 0.9 s in 5, against none. That makes a far more common fault worse, in all shards of the node.

A new shard could skip its election if its voters started with a vote for the first one. That was rejected by reasoning: a replica that an earlier release had started, or a rolled-back first voter, could give that term two leaders.

**Tests.** `TestFirstWriteWithPausingCatalogLeader` runs that seed, which now takes 4.7 s; the change that did this was not traced. It keeps its mark, because the seed uses Pebble and is not deterministic.
`TestFirstWriteWithLongPausesOfCatalogLeader` in `test/protocol` failed before the fix, and takes up to 4.93 s instead of 5.25 s in ten schedules, with pauses of 1.3 s and round trips of 320 ms.
It took 5.4 s while a new shard [waited for earlier probes](first_write_after_isolation_is_late.md).
