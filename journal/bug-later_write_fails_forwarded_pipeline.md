# One later write fails part of a forwarded pipeline on a slow link

Status: open

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** At 5 Mbit/s, about 80 of 420 pipelined writes of 1 kB got `UNAVAILABLE` when another connection wrote 0.3 s later. Refusals begin at 350 writes,
and at 50749f6 above 450.

**Cause.** From reading: the window that [lets shards be created in a flood](bug-R14.md) keeps more writes unsent, and any younger write makes `shedWrites` fail
those that have waited 550 ms.

**Fix.** None has been attempted. It could shed only what the younger writes need.

**Test.** `test/knownbugs/testdata/later_write_fails_forwarded_pipeline.py`, which is expected to fail.

**Cost.** None.
