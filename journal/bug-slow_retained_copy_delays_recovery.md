# A retained copy behind a slow link delays a recovery

Status: open

**Found by** an independent check of the fixes (a model), on real processes. No release had this bug.

**Symptom.** A shard of 9.8 MB had an older retained copy behind a link of 1 Mbit/s. `shard recover` took 98 s instead of 14 s, and printed only `0 B of 9.8 MB` meanwhile.

**Cause.** The [comparison before a recovery](bug-R5.md) fetches every key of every copy, and reports no progress.

**Fix.** None has been attempted. A deadline would let damage pass. Comparing hashes of key ranges first would avoid most of the transfer.

**Test.** `test/knownbugs/testdata/slow_retained_copy_delays_recovery.py` is expected to fail.
