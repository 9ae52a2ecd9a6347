# Records that are never collected, and two small delays

Status: partly fixed

**Found by** the project's own reviews (a model), recorded in [drop-and-recover.md](../../drop-and-recover.md) and [real-sizes.md](../../real-sizes.md).

## Fixed

- **A throttled wave of copies rose from 250 to 420 MB/s.** Copies with distant target times took the throttle's tokens, by overtaking on a link, or because their link was
  filled first. They no longer overtake while a target time sets the rate, and links are filled in order of target time. `TestDistantCopiesDoNotRaiseTheRateOfAThrottledWave`
  rose from 7 to 33 MB/s before, and stays below 13. The wave of real size was not run again. Forbidding the overtaking at every rate failed `TestOnlySimilarCopiesShareALink`.
- **`readSemaphore.acquire` missed a release** between its check and its wait. If no other followed, the read waited 250 ms. The semaphore now counts its waiters.
  `TestWaitingReadMissesNoRelease` failed before that.
- **A dropped or recovered shard left a tombstone for each replica.** The purge now deletes it, because the retired mark refuses the same messages.
  `TestTombstoneOfDroppedShardIsCollected` failed before that.

## Open

A drop leaves about 100 bytes in the catalog and on two nodes of each region, and a mark of about 10 bytes on the nodes that held its shard or slot. All other nodes [delete both](../../large-clusters.md#notices).
Waivers, and the tombstones of existing shards (at most one per node and shard), are never deleted.
`TestTombstoneOfDroppedShardIsCollected/notice` in `internal/control/lifecycle` is expected to fail.

**Failed attempt.** A prototype withheld each drop notice 10 minutes after all nodes had stored it. `TestRestoredDiskLearnsOfDropThatAllNodesHadStored` then failed: a disk
that was restored from an earlier snapshot kept the dropped data for good. A missing catalog record cannot replace the notice, because a lost record looks the same, and its
shard must be kept. A snapshot can have any age, so no acknowledgement or timeout is sufficient.

**What limits it** (reasoned). A returning disk asks one question about each of its shards that has no record: was it dropped, or was its record lost? One answer deletes the data, and the other serves it again.
Shard ids are random, so an exact answer takes at least 8 bytes per drop, and a filter's false positive would delete a shard. Only these designs avoid that:

| Design | What it needs or costs |
| --- | --- |
| A missing record means a drop, while its record shard has never been rebuilt or had an accepted loss. | After such an event, a disk from before the collected notices has no answer. Its shards must neither serve nor be deleted, so dropped data stays until an operator decides. Reconciliation and both recoveries must exclude that disk. |
| Each record shard numbers its shards, and stores the dropped ones as ranges. | That is bounded by the live shards. But the numbers must survive a rebuild and an accepted loss without reuse, and existing shards have none. |

**Failed attempt at the first design.** In a prototype, nodes deleted each drop notice after 10 minutes, and ignored older ones, as if the catalog had deleted them. A node that had missed one compared all its shards with their records,
and deleted each that its record did not name, unless a recovery had ever run. The notice then disappeared, and a restored or returning disk deleted its replica or copy in all six scripted cases, also after the name had a new shard.
But a node that was down from before a drop and a new creation of the name until after a recovery of the catalog kept the dropped data, which today's code deletes. That trades 100 bytes for a broken erasure, and was not kept. The second design was not built.

Either ends only the notice. The name's placeholder in the catalog also stays, because its version makes a delayed creation fail, and its incarnation orders the name's next shard after the dropped one.
Deleting it needs a floor for both in each record shard, which a rebuild must restore too. The placeholder of a restricted shard can never go, because the next shard of its name inherits its regions. The retired marks must stay while a quorum of old disks can return.
A million drops leave about 100 MB on each node that stores them, which is a third of an average shard.

**Why a fix is a new format.** The stored data has no order of shards: an id is random, and no field says when its record shard created it. With such ids, two histories that differ in one drop must leave different states,
or one of them answers a returning disk wrongly, so the state grows with every drop. A bound needs an order, which every replica, retained copy and archive must store from its creation on, and which rebuilds of the catalog must preserve.
The shards and disk snapshots that exist today can never get it, so their notices stay in any case.

**Failed attempt for waivers.** A prototype emptied each waiver once all members had stored it. `TestFormerDirectoryGetsWaiverThatAllMembersHadStored` then failed: the given-up directory returned,
found no waiver, and made the issuer abandon its id. Such a directory can return at any time. A waiver's position is also its term epoch, so the list cannot shrink. Each accepted loss adds at most one waiver per node.

A tombstone of an existing shard cannot expire either. Three former voters that never heard of each other's removal are a quorum of an old configuration. If one of them returns with its replica,
its vote request recreates the others without a state, and they elect it. Only the tombstones refuse that, and such a node can return at any time.

`TestOldDisksReviveNoShardAfterItsNoticeWasCollected` returns a quorum of old disks after 5,000 further drops, when the remaining voter has deleted the notice. Any collection in the catalog must keep it passing.
