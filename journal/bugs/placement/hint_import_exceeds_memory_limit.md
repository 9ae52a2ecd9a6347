# An import of hints took a node beyond its memory limit

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** Hints for 900,000 shards took a node to 1,381 MiB under a limit of 1 GiB, also after each restart.

**Cause.** A node tracked up to 1,048,576 shards of 1.6 kB each, whatever its limit.

**Fix.** Those records get a quarter of the limit, and a start loads only as many. The same import stores 167,772 rows and refuses the others, with a peak of 462 MiB.

**Cost.** A node with 1 GiB tracks the demand of 167,000 shards. The tables of leased caches and of routes still have constant limits, of 65,536 entries.

**Test.** `TestRecordCountFollowsTheMemoryLimit`.
