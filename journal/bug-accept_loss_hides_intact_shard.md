# An accepted loss hid an intact shard

Status: partly fixed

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
(reasoned), and for as long as members in two regions are silent whose loss was not accepted. `status` then reports `catalog_check_waiting`. Catalog
requests have new fields; entries without them apply as before.

**Rejected by reasoning.** Only appending a notice: until every node had read it, a lookup would still find no record, and a write could
create a second shard of the name.

**What remains.** The first version waited for every silent member. Simulator seeds 515 and 1181 of the first 2,000 then missed the 5 s bound,
because one failure during a reconciliation stopped all creations. The silent members of a single region are now skipped. So a shard whose other two
voters were given up or rolled back, and whose third is silent, still reads as empty until that node returns. Its data is kept.
`TestKnownBugAcceptedLossHidesShardOfOneSilentNode` shows it. The workaround is to start every intact node before `accept-loss`.

**Sweep.** Of the 20,000 seeds from 1600000001 at 0639958, none lost a write or gave a wrong answer, and 12 missed the 5 s bound. Eleven of those run no
reconciliation, and all 12 also fail without the refusals.
