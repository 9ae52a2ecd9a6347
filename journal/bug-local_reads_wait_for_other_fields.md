# Local reads wait for other fields

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** No fault. tokyo keeps incrementing another field and adding an existing member. frankfurt reads with its lease.

**Symptom.** A read-only block with `REQUIRE FIELD`, `HKEYS`, `HSCAN MATCH`, `SSCAN MATCH`, `SINTER` and `SCAN` take a median of 148 to 219 ms, while `HGET` in
the same run takes 0.1 ms, which rules out the busy machine; 2 of 2 runs. Control (writes to other keys, without `SCAN`): 0.1 ms.

**Cause.** These commands have the default `scopeValue` (internal/redis/command/table.go), and `runScan` (scan.go) conflicts with every write to the shard. The
reference exempts only ranks and ranges of a sorted set.

**Proposed fix, not checked.** Give `REQUIRE FIELD` and `HKEYS` an element scope, and list the other exceptions in the reference; the script must then omit
those.

**Test.** `test/knownbugs/testdata/local_reads_wait_for_other_fields.py`, which is expected to fail. No fix has been attempted.
