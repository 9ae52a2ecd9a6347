# An accepted loss hid an intact shard

Status: fixed

**Found by.** An independent check of operator commands (a model), on real processes.

**Symptom.** `node accept-loss` discarded the catalog record of a shard whose own voters ran throughout. One region read its value and
another nil, and `shard list` omitted it.

**Cause.** A missing record counted as proof, and only a catalog recovery compared records with replicas.

**Fix.** The replica that receives a catalog request adds its term epoch. While that exceeds the shard's reconciled epoch, the state machine
refuses whatever depends on a record's absence. The leader makes every member check its shards against the records, restores tombstones from
the notices, and then records the epoch. Incarnations rise with the epoch, so a returning replica of a lost record cannot supersede a newer
shard.

**Test.** `TestAcceptedLossOfCatalogRecordsHidesNoShard` and `TestReconciliationWaitsForSilentNodesThatWereNotGivenUp`.

**Cost.** After an accepted loss that involves a catalog voter, creations, listings and reads of missing shards fail for a few more seconds
(reasoned), and for as long as any member is silent whose loss was not accepted. `status` then reports `catalog_check_waiting`. Catalog
requests have new fields; entries without them apply as before.

**Rejected by reasoning.** Only appending a notice: until every node had read it, a lookup would still find no record, and a write could
create a second shard of the name.

**Failed attempts.** Three exemptions each let a shard read as empty that only one silent node knew:

| Exemption | Now | Test |
| --- | --- | --- |
| The silent members of a single region, so that a failure during a reconciliation stopped no creation | Removed. The simulator starts its persistent fault only after a reconciliation, as it does after a disk check. | `TestAcceptedLossHidesNoShardOfOneSilentNode` |
| Every node that was ever given up | Ends when the node returns, which all running nodes probe for. | `TestReconciliationWaitsForNodeThatReturnedAfterEarlierWaiver` |
| Members that were lost when the leader started | They must also have been lost while the issuer of the waiver still heard the given-up voter. | `TestReconciliationWaitsForNodeThatWasLostAfterRollback` |

Without the first, every member that was not given up has also stored the fence of a forced drop before its restored tombstone frees the name (reasoned).

**The same mistake in the cluster state.** A version that only silent nodes knew was written again with other content, and those nodes kept theirs when they returned. The reconciliation of the
cluster shard now skips 2²⁰ versions, and every node takes that state whole (`TestAcceptedLossReusesNoVersionOfClusterState`).

**Limit.** Former data directories are not members. A shard that only they and the given-up disks know is as undiscoverable as in ["Unreachable voters outlive a recovery"](../recovery/unreachable_voters_outlive_recovery.md).

**Sweep.** Of the 20,000 seeds from 1600000001 at 0639958, none lost a write or gave a wrong answer, and 12 missed the 5 s bound. Eleven of those run no
reconciliation, and all 12 also fail without the refusals.
