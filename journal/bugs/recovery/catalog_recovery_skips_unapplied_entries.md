# A catalog recovery skipped the unapplied entries of its source

Status: fixed

**Found by.** Two existing tests, once an unknown opcode stopped a replica instead of yielding an error reply.

**Symptom.** The source of a catalog recovery failed with "entry 4 needs a newer sunkv binary". In earlier releases, such an entry had no effect on the export.
The rebuilt catalog then had its change only if a responding node held the shard or the notice.

**Cause.** An export replayed the log of every shard with the Redis state machine.

**Fix.** The log of a system shard is replayed with `catalog.Machine`.

**Test.** `TestReplacedNodesServeNoRecoveredShard` and `TestReplacedNodesStopServingAfterPartition`.

**Cost.** None.
