# An idle store could keep the space of a deleted range

Status: fixed

**Found by** one failure of `TestIdleStoreFreesTheSpaceOfDeletedKeys` on a busy machine.

**Symptom.** The files did not shrink after a deletion, until a later write caused a flush.

**Cause.** A flush schedules one round of the reclaimer, which assumed that Pebble had estimated the new table's garbage by then. Pebble does that in the background, without an event.
A round also relied on the end of a running compaction to schedule the next. But Pebble reports that end before it stops counting the compaction (from its source, not reproduced).
The delay of a round is 5 ms in the test and 15 s in a node, which would need a stalled disk or many new tables.

**Fix.** A round schedules another while a table lacks statistics, or while a compaction runs beside excess garbage.

**Cost** (reasoned). Each round lists the tables once more.

**Test.** The cases of that test with `openDelay` delay the statistics. The one for a range hung before the fix.
