# The results of one pipeline blocked a link

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** On links of 20 Mbit/s, one pipeline of 300 `GET`s of 200 kB and one `INCR` kept writes to an unrelated shard from succeeding for 22.6 s.

**Cause.** A read that a write follows is forwarded as a write. The results of writes shared one queue with the log entries, probes and replies of all shards,
and stayed there long after their deadline.

**Fix.** A result above 256 bytes uses a connection of its own once that queue holds 64 KiB, also from a relay. If `link_mbit_s` shows that it would start after
its deadline, it is replaced by the notice that the result was lost. The unrelated write now takes 0.2 s.

**Test.** `TestLargeResultsOfWritesDelayNoOtherShard` failed before the fix.

**Cost.** One more connection between two busy nodes, whose traffic counts as `replication`. A write whose result is dropped gets `UNKNOWN`, as it did at its
deadline before: the size of a result is known only after the write is applied.
