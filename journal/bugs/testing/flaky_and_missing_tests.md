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

## At a load average above 200

Three tests failed in a full run beside other work.

- `TestBackupWithAnUnavailableShardSavesTheOthers` saved its shard within the last second of the leader's lease, which is correct. It did so again under the race detector. It now waits until a read fails.
- `TestRestoreLoadsNothingUntilAllNamesAreReserved` failed with the error of a coordinator without the key, which is [fixed](../backup/keyless_coordinator_fails_restore.md) in the product.
- `TestIdleStoreFreesTheSpaceOfDeletedKeys/range` freed nothing in 60 s. Its round preceded Pebble's statistics of the new table, which is [fixed](../disk-space/idle_store_keeps_deleted_range.md) in the product.
