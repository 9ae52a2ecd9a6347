# A retained copy behind a slow link delays a recovery

Status: fixed

**Final fix.** The source now verifies itself against its [record sum](../../record-sums.md), and an older copy receives only hashes of the changed keys. `TestRecoveryTransfersNoKeysOfAnOlderCopy` replaces the script.
The rest of this entry describes the state before that.

**Found by** an independent check of the fixes (a model), on real processes. No release had this bug.

**Symptom.** A shard of 9.8 MB had an older retained copy behind a link of 1 Mbit/s. `shard recover` took 98 s instead of 14 s, and printed only `0 B of 9.8 MB` meanwhile.

**Cause.** The [comparison before a recovery](../checksums/move_gives_damaged_replica_second_vote.md) fetched every key of every copy. It reports no progress.

**Fix.** For a shard of at least 2 MiB, the recovery first asks each copy for one hash per 32,768 keys of the source. The request excludes the keys that the source has written
after their common index. A copy whose hashes all match cannot contradict the source. After any difference or failure, that copy is compared key by key as before, because a deadline would let damage pass.
The original case now takes 14 s instead of 100 s.

**Tests.** `TestRecoveryFetchesNoKeysOfAnEqualCopy` fails without the fix. `TestRangeHashesRevealAModifiedValue` and `TestRangeHashesRevealALostRecord` fail if a differing hash is accepted.

**Cost** (reasoned). Each range takes one round trip to each copy in turn, and a request of up to 32 KiB that is not paced. If a hash differs, the source's keys are read a second time.

## Still open

All keys of a copy are still fetched if a range has over 4,096 newer keys or over 64 MiB, or if the source has no tombstone for a key that was deleted since.
`test/knownbugs/testdata/slow_retained_copy_delays_recovery.py` now writes a quarter of its keys after the copy. It takes 100 s, and is expected to fail.
