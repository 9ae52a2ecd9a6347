# A sudden delay stopped a busy shard

Status: fixed

**Found by** the developer of maintenance pacing (a model), in virtual time.

**Symptom.** One shard took 20 `MSET`s of 1,000 keys per second. When the one-way delay of all links rose by 200 ms, no write succeeded for 16 s, and one follower
was still falling behind after 45 s. On real processes, `50749f6` had a gap of 9.5 s.

**Cause.** The gap between heartbeats made both followers silent for a moment, so the leader paused their appends. Four faults followed:

- It kept logging entries that it sent to nobody. They timed out, and blocked further writes until they were committed.
- The base round trip rises by 4 ms per second. Each resync round therefore seemed to have caused a queue, and stayed at its minimum.
- A round's budget grew by half of what was sent, and was rounded down to whole entries. It never passed one or two large entries, on any path.
- The node's write window also took the longer path for a queue, and shrank to 1 MiB.

**Fix.** A leader holds writes while every quorum includes a paused follower. Rounds compare with the shortest round trip since the interruption, and so does the node's window if that has varied by at most an eighth, unless its link is configured as slow.
A turn rounds its budget up. The gap is now 0.5 s, in virtual time and on real processes.

**A later fix.** With a round trip of 870 ms, one seed in 16 still had a gap of 1.8 s. The router retried congested writes that had 1.25 s left, and the leader's queue and the commit took 1.4 s, so they filled the window and missed their deadline.
A retry now needs 650 ms more than the round trip to the leader, or to its nearest member, if that is longer. The longest gap of those seeds is 0.9 s.

**Test.** `TestBusyShardKeepsWritingAfterADelayIncrease` and `TestNodeWindowDoesNotTakeALongerPathForAQueue` failed before the fix.

**Failed attempt.** Without the bound on that variation, the window accepted a flood's own queue, and `TestCreationKeepsItsRateAtPeak` failed.

**Cost.** Reasoned: a turn can exceed its budget by two thirds of an entry. A write that a leader holds just after it was cut off is refused as overloaded, where its outcome was unknown.
With more variation, the node's window stays small for about 25 s, in which forwarded writes of 5 MB/s had a gap of 6.7 s.
A shard's window for `link_mbit_s` and the pace of a backlog still follow the base round trip. With 20 Mbit/s and 400 ms more each way, 251 of 400 writes of 25 KiB succeeded in 20 s, against 111 before.
