# A shard stops if its quorum needs a full follower that lacks large writes

Status: partly fixed

**Found by** a review of the cost of the [previous fix](full_follower_never_rejoins_quorum.md) (a model).

**Symptom.** A follower missed 12 MB of writes, and returned with 10 MiB free. Another voter then failed. A minute later, a `DEL` still timed out, although two voters reached each other
and a nearly full disk should serve deletions. The shard resumes once that disk has space.

**Cause.** A deletion commits only when two voters have it and all earlier writes. Two more causes stopped a follower whose missed writes did fit:

- Below half of its reserve, it copied the state only if the shard had not grown, and the changes took at most an eighth of its free space.
- It asks for the state once an entry has not fit for 5 s. Each further append in flight restarted that time, so on real processes it never asked.

**Fix.** If a quorum needs the follower, the shard may have grown, and the changes may take a quarter of the space that a flush does not need. Later appends no longer restart the time.
These runs use real processes and a file system of 1 GiB, once each. They show the seconds from the other voter's failure to a successful `DEL`, within 25 s:

| Free MiB | Missed MiB | Before | A quarter | A half |
| --- | --- | --- | --- | --- |
| 200 | 60 | none | 0.8 | 11.7 |
| 200 | 60, overwritten | none | 7.3 | not run |
| 120 | 35 | none | 6.7 | 5.6 |
| 60 | 10 | none | 9.9 | 10.0 |
| 30 | 6 | none | 10.3 | 10.9 |
| 60 | 18 | none | none | 16.9 |
| 250 | 90 | not run | none | none |

The follower kept running in all of them, also after a restart. It takes a part of the backlog from the log first, so some rows exceed a quarter.

**Regression.** An independent check of recoveries (a model) gave such a follower 24 lagging shards. Each catch-up took its quarter in turn, and shards that were up to date then refused deletions for 20 s, in 3 of 4 runs.
All of them together now leave half of the space that the first one found, and at least 16 MiB. With only the half, 1 of 4 runs still failed. With both, 8 of 8 passed, two of them with 40 shards.
The row with 30 MiB now fails again. Those with 60 and 10, with 120, and with overwrites were repeated, and still succeed.

**Failed attempt.** A budget of a half saved one more case, but in the last row its spool took 68 MiB, stalled and was discarded. Each byte is written to the log and the tables twice, by the spool and by its merge.
A spool beyond a quarter can therefore also end and then pause in its merge, which cannot be discarded, and holds the space that other shards need for deletions (reasoned). It was undone.

**Still open.** Larger changes wait for space. No fix exists for those that exceed the free space: the follower cannot store them, and acknowledging without them would leave later writes usable in only one region.

**Cost** (reasoned). Such a catch-up grows a shard on a disk that is already below half of its reserve.

**Test.** `TestDeletionWithNearlyFullFollowerWhoseMissedWritesFit` in `test/protocol` fails without either part of the fix, and `TestCatchUpsOfManyShardsLeaveSpaceForDeletions` without the floor.
`TestDeletionWithFullFollowerThatLacksLargeWrites` is expected to fail. It also requires the shard to resume once there is space.
