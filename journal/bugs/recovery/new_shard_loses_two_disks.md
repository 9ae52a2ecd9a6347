# A new shard that loses two disks blocks its name

Status: partly fixed

**Found by** the project's own black-box tests (a model), recorded in [independent-check.md](../../independent-check.md).

**Symptom.** If two voters of a new shard lost their disks before it had started, requests to its name failed, and `status` could have no warning.

**Cause.** The catalog removed a creation from its queue once two voters were lost, even if the third had not started. No replica then reported the shard, and
`sunkv recover` did not find it.

**Fix.** A creation stays queued until all voters that are not lost have started. `status` then reports `shards_leaderless`, and `sunkv recover` makes the name
usable. [`/readyz` waits for such shards](../operations/readyz_misses_shards_in_creation.md), so the documented disk replacement no longer causes this. The name still
refuses requests until the recovery, as any shard with two lost disks does.

**Test.** `TestNewShardWithTwoLostDisksIsReportedAndRecovered`. `TestNameIsUsableAfterNewShardLosesTwoDisks` in `internal/node/services` runs no recovery, and
is expected to fail.

**Failed and rejected attempts.** Freeing the name automatically is unsound. In one case of the new test the two lost voters acknowledged a write, and in the
other they did not. In both, the catalog has only the first record and the third voter has nothing, so an automatic empty shard would hide that write.

**Cost.** A silent third voter holds its queue until it returns or is lost.

**Review** by an independent check (a model), from the code. The two cases look alike only because a first write is acknowledged before any third disk knows that the shard has started.
Untried: acknowledge it only after the third voter has started, or the catalog has recorded the start. Without either, the catalog could replace the record, provided that it also refuses a later start of the old id. A first write would wait for its farthest voter or for one more commit of the catalog.
