# A polling loop over several shards missed entries

Status: fixed

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** 13 of 50 loops of `XREAD BLOCK 1000 STREAMS {a}s {b}s $ $` never got their entry.

**Cause.** Only a read of one shard [continued from its previous position](../clients/socket_io_streams_adapter_loses_first_broadcast.md).

**Fix.** Such a loop must continue from ids, as on Valkey, and the reference no longer promises otherwise. Keeping one position per shard [returned entries from before the call](r47_xread_returns_entry_from_before_call.md), and was removed.

**Test.** `TestRepeatedReadOutsideAPollingLoopStartsAtItsCall`.
