# A leader with a slow disk kept its role

Status: fixed

**Found by** an independent check of slow nodes (a model), on real processes.

**Symptom.** While each sync of the leader took 0.3 to 0.7 s, no write succeeded, and no election began.

**Cause.** A write waits for up to eight syncs of its leader. Only one batch of over 600 ms counted as a stall.

**Fix.** Heartbeats carry the duration of a node's small log batches. A leader whose batches have taken 400 ms for 1.25 s steps down if the other voters are four times faster, reach each other
and have answered in its term. From 200 ms on, such a node campaigns last and gets no handoff. An idle shard stays until its next request.

**Tests.** `TestLeaderWithASlowDiskIsReplaced` failed before the fix. `TestLeaderWithASlowDiskStaysWithoutAFasterQuorum` covers the conditions.
The original script, with syncs of 0.3, 0.55 and 0.7 s, now has gaps of 2.9, 3.4 and 4.0 s.

**Limit.** `status` does not name the slow disk.

**Cost** (reasoned). A disk that is this slow for only 2 s now causes a failover of its node's active shards. A measurement lasts for 10 s on an idle node.
