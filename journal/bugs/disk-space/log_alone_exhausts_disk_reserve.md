# The write-ahead log alone used up the disk reserve

Status: fixed

**Found by** an independent check of disk limits (a model).

**Symptom.** With a disk of 1 GiB and a cache of 2 GiB, overwrites of one key made an empty cluster refuse writes without end.

**Cause.** The sizes of the memtable and the log followed only the cache. Segments are removed after a flush, and the refusal stopped the writes that would cause one.

**Fix.** The log's limit is an eighth of the disk, from 128 MiB to 1 GiB, and a memtable takes at most a quarter of that. Below the reserve, and while a copy lacks space,
`Engine.ReclaimSpace` flushes the log as soon as it has two sealed segments. That also covers a large disk.

**Tests.** `TestLogOfASmallDiskIsTrimmedAtAnEighthOfIt` and `TestReclaimSpaceTrimsTheLog` failed before the fix.

**Cost** (reasoned). A disk below 8 GiB, or a node below its reserve, flushes and compacts more often.
