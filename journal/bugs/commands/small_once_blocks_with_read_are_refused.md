# Small `ONCE` blocks with a read are refused on empty disks

Status: fixed

**Found by** two independent checks, of the clients and of the core (models).

**Symptom.** With 10 GiB free, half of 2,000 pipelined blocks of `ONCE`, `HINCRBY` and `HGETALL` got `UNAVAILABLE`. 50749f6 applied all.

**Cause.** Since [stored replies count against the disk](../disk-space/once_replies_bypass_disk_reserve.md), each reserved the largest possible reply of 8 MiB.

**Fix.** The reservation is at most 16 times the size of the shard and its pending writes, including the padding of `SETRANGE`, for each repetition that the
command allows. `SRANDMEMBER` keeps the full bound.

**Test.** `TestStoredRepliesOfASmallShardReserveLittleSpace` fails without the fix, and `TestStoredRepliesOfUnappliedPaddingFillNoDisk` if padding is ignored.

**Cost.** None. A shard above 512 KiB still reserves 8 MiB per such block, so with 10 GiB free and six nodes a node commits about 85 of them per round trip.
