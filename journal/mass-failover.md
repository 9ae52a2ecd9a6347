# Mass failover

**Problem.** With 20,000 leaders on a killed node, the last shard had a new leader after 3.9 to 4.9 s, against a limit of 5. The floor is 1.5 s of promise and two round trips.
The earlier verdict was processor time, with no function standing out ([fault-suite.md](fault-suite.md)).

## What the time went into

- **Pacing, not only the processor.** In virtual time, where work is free, it still took 3.7 s. Each campaign reserved a slot of 80 µs in advance, so one node's 20,000 slots took 1.6 s even if the other
  voter had won the shard meanwhile, and a retry went to the end.
- **The observer.** `/v1/stats` visited every replica on the event loop: 0.65 s of the loop's 3.75 s in one profile, which polled it more often than the test does. `/metrics` and `sunkv status` did the same.
- **Work after the election**, found by counting messages per 200 ms. Each follower got a second append to announce the commit of an empty entry, and mostly a heartbeat too, because its answer was queued.
- **A cliff at 3.5 s.** A replica without a leader for 2 s asks whether it was removed. In a slow run that added over 30,000 messages on one node, when it could least afford them.

## Runs

`TestFaultDuringWave/source_killed` on one virtual machine with 8 AMD EPYC cores. Each row includes the kept changes above it. Single runs differ by up to 0.6 s, so only the large steps mean anything.

| Change | Last leader, s | Last of 50 sampled writes, s |
| --- | --- | --- |
| None, with the profiler on | 5.4 | 4.8 |
| Running totals instead of visits, with the profiler on | 3.9 | 4.5 |
| A queue of 64 campaigns per 2 ms instead of slots, and a voter forgets its leader when asked for a vote; with the profiler on | 4.2 | 4.2 |
| The same without the profiler, like all rows below | 3.2 | 3.9 |
| No announcement of the empty entry's commit, no pre-vote to a silent node | 3.3, 3.3 | 3.9, 3.8 |
| Not kept: 24 per batch | 5.0, 4.9 | 3.1, 3.3 |
| Inquiries wait 4 s at a voter that campaigns; shards that are not recently active wait 1.5 s with heartbeats | 3.2, 3.3 | 3.9, 4.1 |
| Not kept: 44 per batch | 4.4, 4.2 | 3.8, 4.1 |
| Those heartbeats wait in every shard without a request in the last 1.5 s | 3.1, 3.5 | 3.4, 4.0 |
| 128 per batch | 2.9 | 3.2 |

Then the commit before this work and the one after it, alternating. The second also has other changes of the same hour.

| | Last leader, s | Last sampled write, s |
| --- | --- | --- |
| Before | 4.37, 3.85, 3.77 | 4.32, 3.57, 3.62 |
| After | 2.96, 2.73, 2.98 | 4.00, 3.45, 3.37 |

The batch size decides most. A busy loop starts one batch per iteration, so a small batch finishes each shard completely, applying and planning included, before it begins the next. A large one
runs all votes first. Small batches keep the queues short and so favor the shards with requests: that is the trade. Those shards gained little, since their messages wait behind the others' at every hop.
A priority for them in the receiver would be next.

Wrong guess: that idle shards could be told by "no request in 10 s". The pins of the test make every shard active.

## Shards inside a step

In virtual time, `TestMassFailoverInsideSteps` drives the replicas directly, and asserts that two fifths of the shards are joint and two fifths in a handoff. With 20,000 shards, 8,480 and 9,287 were. Every shard had a
leader with a lease after 3.2 s with the source killed, 2.1 s with the target killed, and 1.8 s with the link cut.

On processes, `max_concurrent_changes` lifts the limit of 256. That does not put all shards into a step: a node starts only as many as its loop can, a joint configuration lasts two round trips, and the
most seen at once was 8,384. `TestFaultInsideSteps` injects the fault at 2,000, which were all handoffs in every run. It found no new failure.
On 8 cores of a busy machine at `a0f3118`, two of its three cases reached only 1,997 and 1,998, and so failed before their fault. Both passed in a second run.

## A pause of all nodes had a long tail

`TestAllNodesPause` with 10,000 shards on 9 Mbit/s, on the same machine:

| Commit | Writes resume, s |
| --- | --- |
| b9fc500 | 3.0 |
| Just before these changes | 10.7, 2.4 |
| With the changes to elections | 2.5 |
| With those to the disk guard too | 5.2, 2.4 |

In the 10.7 s run, heartbeat round trips were 1 to 2 s on all links at once, several nodes reported slow log writes, and about 40 more promises expired, most after an unanswered revocation. That points to a saturated
machine on which the second failover feeds itself, but it is not proven. The 5.2 s run had no further expiry, and its logs were not kept.

Tried in virtual time, which does not reproduce it: followers wait 2 s for a former leader whose node is back. That removed 45% of the pre-vote bytes, but almost no election, so it was not kept.

### The cause, and two fixes

The tail reproduces at will when the 8 cores are shared with other work, so that the test gets 3 to 5 of them: writes resumed after 12.5 s in one run, and after
**95 s** with 728 expired promises in another. So it does feed itself, which [fault-suite.md](fault-suite.md) had denied on the strength of three quiet runs. The logs show two steps.

1. Each node that resumes ends all its promises before it has read one heartbeat, although its peers are as alive as it is. Every shard then needs new grants, and many hold an election.
2. That work, and the requests that queued during the pause, delay the revocation of some lease beyond its timeout. Rule 18 then ends the promise to the holder's node,
   even if the release arrives a moment later. That is a failover of every other shard between the two nodes, which delays further revocations.

| Option | Verdict |
| --- | --- |
| **A node postpones its promises by the length of its own pause** | Kept. A longer promise is always safe, since the holder's trust ends by its own clock. It applies once per renewal, so it delays a real failover by at most 1.5 s, and only one that needs the paused voter. |
| Count a revocation's timeout from the end of a pause | Built, and removed: the late revocations were sent after the pause. |
| A longer timeout for a queued revocation | Not built. It adds to the outage behind a reader that is really cut off, which has little room below 5 s. |
| Revocations on the liveness connection | Not built. Thousands of them would delay heartbeats. |
| **Renew again when the late release arrives** | Kept. It gives the release over a second more, and a release that never arrives costs the same as before. |

| Version | Cores that the test got | Writes resume, s | Expired promises |
| --- | --- | --- | --- |
| Before | about 3.5; not measured | 12.5; 95 | 80; 728 |
| Postponed promises, and the timeout that was removed | 3; 4; 7 | 5.8; 9.9; 2.5 | 17; 6; 6 |
| Both fixes | 8; 8 | 1.7; 2.0 | 0; 0 |

The rows had different shares of the machine, so their times do not compare. The expiries are the evidence: with the first fix alone, 6 of 6 in the quietest run followed a late release.
The version with both fixes was not run on 3 cores.

A pause no longer ends leases, so the test no longer covers their loss everywhere at once. `TestAllLinksFail` does, with the same load and limits: it cuts all regions off for 3 s.

## On capped links

**Problem.** On 24 nodes with 3,350 leaders and 1.22 Mbit/s per node, a region was killed, and requested shards were unavailable for up to 6.4 s. Nodes started 64,000 elections a second whatever the link
carried. In virtual time the same density can collapse: the queue outlasts the election timeout, so elections start again. Yielding to congestion comes a heartbeat too late, and spares active shards.
The requests were not at fault: a router's probe marks the shard as waiting on every voter that it reaches.

| Option | Verdict |
| --- | --- |
| Rounds sized by their delay, as for [a region's return](region-return.md) | Not built. Growing by half per round trip from a size that the slowest link carries, I estimate 2 s more for 20,000 elections on a fast link. |
| **One election per 192 bytes of the node's share of `link_mbit_s`** | Kept. It has no ramp, and leaves the pace unchanged from 100 Mbit/s per node. Active shards are paced too, and only a waiting request bypasses it. I tried no other value. |

A replica can now wait many seconds for its permit, but three periods of about 4 s counted from the loss of the leader: the tie-break, the backoff and the delay of inquiries. They now count from the first permit.
My first version left the backoff alone and did not restart the tie-break for a shard that a request had woken: with 6,500 leaders on 1.22 Mbit/s, a write sent 9 s after the kill still failed.
A replica that yields to congestion now returns its permit, so that unused permits cannot add up to a burst. I did not measure that change or the later inquiries alone.

In virtual time, one seed, with 1 node per region unless a row says otherwise. Every surviving node writes to a random shard every 500 ms for 20 s, with a deadline of 2.5 s. Leaders are counted once a second until 14 s.

| Leaders and Mbit/s per node | All led, before | After | Last failed write was sent at, before | After |
| --- | --- | --- | --- | --- |
| 6,500 and 32 | 2 s | 3 s | none | none |
| 6,500 and 4 | 3 s | 5 s | 1 s | 0 s |
| The same, 4 nodes | 3 s | 5 s | 0.5 s | 0 s |
| 13,000 and 4 | 10 s | 7 s | 6.5 s | none |
| 3,350 and 1.22 | 3 leaders at 14 s | 8 s | the end | 0 s |
| The same, 2 nodes | 9 s | 8 s | 6 s | 0 s |
| 6,500 and 1.22 | none at 14 s | 13 s | the end | 0 s |
| 2,000 and 0.6 | none at 14 s | 10 s | the end | 0 s |
| 4,000 and 0.6 | none at 14 s | 3,090 at 14 s | the end | 17 s |

Where the link could absorb the burst, idle shards now wait longer. `TestRegionFailsAtPeak` is the row with 2,000 leaders, with retries: the slowest write takes 2.5 to 3.1 s over 4 seeds.
With 3,350 leaders, 1.22 Mbit/s and 4 nodes per region it takes 2.9 to 3.0 s over 3 seeds. The last row is beyond the limit: 3.3, 3.6 and 6.0 s.

Still open: if `link_mbit_s` is absent or far too high, elections are paced as before.
