# STORE commands of busy shards starved other shards

Status: fixed

- **Found by** an independent check of the [disk admission](../disk-space/pipelined_stores_fill_all_disks.md) (a model), which had caused it.
- **Symptom.** On empty disks of 8 GiB, one-member `SUNIONSTORE`s in ten shards made a third of a quiet shard's writes fail.
- **Cause.** Each reserved its worst case of 64 MiB, and the shards competed for the node's budget without an order.
- **Fix.** Shards take turns of one write. A `*STORE` also reserves at most 64 times the size of its shard, since it stores each distinct member once.
- **Test.** `TestShardsTakeTurnsAtTheDiskBudget` and `TestStoresOfASmallShardReserveLittleSpace` in `test/protocol`.
- **Cost** (reasoned). In shards of 1 MiB or more, the rate of these commands still depends on the free space.
