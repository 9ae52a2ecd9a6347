# A leader that became delayed during a pause was replaced late

Status: fixed

**Found by** a trace of the heartbeats of simulator seed 270120018695 (a model), at `d92e077c` and at `4e0d720c`.

**Symptom.** The leader and one voter were paused while the delay of the leader's messages rose to 0.9 s each way. Writes resumed 5.3 s after both had resumed. Nothing was lost.

**Cause.** No round trip across a pause counts, so both learned of the delay only 1.95 s after it. That late response ended a silence, and the leader at once sent a heartbeat that asked for a renewal.
The heartbeat carried the counts of the last round, with two silent regions and no slow one. The voter could not tell from those that [the delay was the leader's](delayed_leader_never_steps_down.md), and renewed its node lease 2.9 s after the pause.
That lease took 1.5 s, the election 0.3 s, and the third voter's catch-up and the commit 0.5 s.

**Fix.** If a silence ends with a slow response, the node counts its slow and silent regions again before that heartbeat. A round at the same instant would do the same, so no new state arises, and no lease ends early.

| Schedule | Before | After |
| --- | --- | --- |
| The seed at `d92e077c`, with the fix active from the end of the faults | 5.30 s | 4.88 s |
| The worst of 16 scripted phases, with round trips of 150 ms | 4.88 s | 3.53 s |
| The same with 250 ms | 5.33 s | 3.88 s |

**Rejected, not tried.** The voter could refuse the renewal as soon as a third node reports the leader as slow. That is a new rule, and a slow third node could then depose a healthy leader.

**Test.** `TestLeaderDelayedDuringAPauseIsReplacedInTime` in `test/protocol` failed in 3 of its 16 phases before the fix.

**Cost** (reasoned). One pass over the peers for each silence that ends with a round trip of 750 ms or more. No message or stored form changes.
