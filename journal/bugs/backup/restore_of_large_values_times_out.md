# On a slow link, a restore of large values timed out, and live writes failed

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** Restoring values of 1 MB over links of 5 Mbit/s made no progress, or failed about 8% of the writes to another shard.

**Cause.** A record was one Raft entry. It held the link for 1.6 s, ahead of all other shards' appends, and was sent again after each fixed timeout.

**Fix.** A value above 80 ms of the link's budget is loaded in up to 64 fragments. Each names its end offset, so they apply in any order and more than once,
also in a repeated restore with other sizes.

**Test.** `TestRestoreOfLargeValuesDelaysNoWrite`, which also interrupts a restore within a value.

**Cost.** A new field in load entries. Each fragment rewrites its record: about 6 MB/s of extra disk writes for values of 1 MB, and none on links above 100
Mbit/s (reasoned).
