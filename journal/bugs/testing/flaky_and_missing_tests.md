# Flaky and missing tests

Status: fixed

**Found by** the project's own review of its tests (a model), recorded in [staging-storm.md](../../staging-storm.md).

**Symptom.** There are four parts.

| Part | State |
| --- | --- |
| `TestGCPercentFollowsLiveHeap` left its tuner running, which changed the settings under later tests. | Fixed in `cd1233a`: each such test has its own process. |
| `TestStormFindsAQueueAtOneSender` failed on some seeds. | [Fixed](../placement/storm_queue_at_one_sender.md) in the product. |
| `2ad4f4a`, which ends the wait for a stalled first voter, had no test. | Fixed: `TestStalledFirstVoterDelaysNewShardNoMoreThanCrashedOne` fails without that change, at 933 ms against 334 ms. |
| The simulator omits drop, restore, recovery, residency and archives. | Fixed by a second seeded test, `TestRandomOperations`, with fewer kinds of fault. Seeds 0 to 899 pass, and it fails if an export omits a record. |
