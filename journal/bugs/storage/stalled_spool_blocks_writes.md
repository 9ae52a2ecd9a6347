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
Its size is unknown until it ends. Keeping it out of the reserve would also stop those that fit there, and leave their shards with two voters. That was not tried.
