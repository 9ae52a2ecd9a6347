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
It proposed to acknowledge that write only after the third voter has started, or the catalog has recorded the start, and otherwise to replace the record.

**Why that is no fix** (reasoned, not built). Let S be what the catalog and the third voter have stored when the first write is acknowledged. They had stored S at some earlier instant, before that write was acknowledged.
If the two disks are lost at that instant, no write exists, and the survivors hold S. If they are lost just after the reply, the survivors hold S too, and must refuse. So every protocol blocks the name of some new shard without any write.
A mark in the catalog only moves that period behind the mark's commit. Waiting for the third voter moves it behind that voter's start, and makes a first write fail while one of its voters is down, which the tolerated failures exclude.
In all cases the shard has lost two of three disks, after which any shard needs `sunkv recover`.
