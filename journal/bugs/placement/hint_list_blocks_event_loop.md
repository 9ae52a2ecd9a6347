# Listing hints blocked the event loop

Status: fixed

**Found by.** An independent check of overload (a model).

**Symptom.** `hint list` with 2,000,000 hints stopped a node for 4 s, and unrelated writes failed.

**Cause.** One callback visited all records, and sorted its list repeatedly. A new version of the cluster state rescheduled all records in one callback too.

**Fix.** Both scan an ordered index, about 1,024 records or hints per iteration. The listing keeps only the earliest hints.

**Not changed.** A new version of the cluster state still visits all shards that the node leads in one callback, and a scenario clock that is set back visits all records.

**Test.** `TestHintListAndRescheduleRunInSteps`. On real processes, the slowest write now takes 0.1 s.

**Cost.** About 30 bytes per record (reasoned). A listing is no longer a snapshot of its node.
