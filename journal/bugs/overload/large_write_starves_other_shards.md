# A large write starved other shards

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** On links of 10 Mbit/s, a repeated `MSET` of 3 MB never succeeded, and 57% to 88% of the small writes to another shard failed.

**Cause.** The router admitted a write that needed longer on its links than its deadline allowed, and all shards shared one queue to each peer.

**Fix.** The router refuses a write unapplied if its transfers at `link_mbit_s` exceed its deadline, and no longer repeats one that is still in transit. A log
entry that occupies a link for 250 ms uses a connection of its own, and its shard's later messages follow it there. None of the small writes fails now, beside
writes of 3 MB, 2 MB at the leader, or 0.9 MB.

**Test.** `TestWriteThatCannotCrossItsLinksInTimeIsRefused` and `TestLargeEntryDelaysNoOtherShard` failed before the fix.

**Failed and rejected attempts.** The refusal alone left gaps of 5.5 s beside writes of 2 MB at the leader.

**Cost.** If `link_mbit_s` is below about 40 and below the real capacity, some large writes are refused that would have succeeded. Without that setting, nothing
changes. A forwarded write still shares the queue to its leader, which it can occupy for up to half of its deadline.

**Simulation.** The 20,000 seeds from 1718100000, on a0c46eb with the change of 98f48f1, found no wrong result. Seeds 1718100421 and 1718102085 missed the recovery bound of 5 s,
through a late election beside a delayed node. The simulator's entries are too small for the separate connection, so 750 seeds from 1719000000 ran with a threshold of 90 bytes, and passed.
