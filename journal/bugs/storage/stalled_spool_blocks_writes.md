# A spool that did not fit kept its node below the reserve

Status: partly fixed

**Found by** an independent check of disk limits (a model).

**Symptom.** A voter with a disk of 1 GiB returned after a shard had grown by 900 MiB. All its shards then refused writes, also after all data was deleted.

**Cause.** The size of a catch-up was unknown, so its spool grew until half the reserve was used. The pass never ended, deletions arrive only in the next one,
and nothing discarded the spool.

**Fix.**
- The first chunk gives the shard's size. A catch-up may use the reserve only if the shard's growth fits, together with that of all smaller catch-ups.
  Otherwise it may only try above 1.25 times the reserve, because compression can make it fit.
- A new learner never uses the reserve.
- A spool or an incomplete copy that has lacked space for 10 s is discarded, and its next first chunk shows the shard's present size.
- Overwrites do not show in that size. After a pass has stalled, the next one therefore needs space for twice as much, or for the whole shard.

**Tests.** `TestOversizedCatchUpLeavesTheReserveAndFollowsDeletions`, `TestStalledSpoolReturnsTheReserve` and `TestOneOfTwoCatchUpsFinishesIfOnlyOneFits` failed before the fix.
`TestCompressibleCatchUpMayExceedTheDisk` guards against a refusal by the uncompressed size alone.

**Cost** (reasoned). A catch-up that waits for space fetches a few chunks every 10 s. If another program fills the disk for that long, a catch-up loses its progress.

**Still open.** A spool of overwrites that does not fit makes the node's shards refuse growth once, for about half a minute. `TestSpoolOfOverwritesLeavesTheReserve` is expected to fail.
Its size is unknown until it ends, unless its source first scans all changes, which was not tried.

**Failed attempt.** A spool used the reserve only if the whole shard fit, or a quorum needed it. That stopped the spools that fit, and left their shards with two voters, so it was undone.
These runs are in virtual time, on a disk of 1,000 records with a reserve of 500 and a shard of 450:

| Overwritten records | 40 | 100 | 200 | 280 | 450 |
| --- | --- | --- | --- | --- | --- |
| Today: caught up within 5 minutes | yes | yes | yes | yes | no |
| Today: seconds below the reserve | 0 | 0.5 | 1.6 | 2.5 | 13 |
| Stopping at the reserve: caught up | yes | no | no | no | no |
| Stopping at the reserve: seconds below it | 0 | 11 | 10 | 10 | 10 |

Stopping at 1.125 times the reserve kept the node above it in all five cases, and none caught up.
