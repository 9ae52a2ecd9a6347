# A blocked read let a write run that had waited in a pause

Status: fixed

**Found by.** An independent check of the fixes in the Redis server (a model).

**Symptom.** `XREAD BLOCK 3000` and `SET` were sent to a paused node. The `SET` later overwrote a newer value.

**Cause.** The read's check for a disconnect found the socket empty, which ended [the refusal of paused input](../commands/resumed_node_replays_acknowledged_write.md) while the write was still buffered.

**Fix.** That check no longer ends the refusal while input is buffered.

**Test.** `TestWriteBehindABlockedReadIsRefusedAfterAPause`.

**Cost.** Later writes that arrive during the same blocked read are refused too.
