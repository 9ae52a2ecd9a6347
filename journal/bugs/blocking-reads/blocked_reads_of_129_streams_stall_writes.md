# Blocked reads of over 128 streams made a shard's writes time out

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** Beside 1,000 reads of 129 streams each, about 40% of the writes to other keys got `UNKNOWN`.

**Cause.** A read of over 128 keys declared the whole shard, so each entry repeated it.

**Fix.** `XREAD` and the probes of pops list up to 16,384 sorted key hashes beside `Keys.All`. Only a write to one of them repeats the read. Admission and earlier releases use `All` as before.

**Limit.** Each entry makes a binary search per such read. A write that overlaps one without waking it, such as `XACK`, repeats all its lookups.

**Test.** `TestBlockedReadOfManyStreamsIsWokenByEachOfThem` and `TestCacheBoundsTheRepetitionsOfReadsWithManyKeys`.
