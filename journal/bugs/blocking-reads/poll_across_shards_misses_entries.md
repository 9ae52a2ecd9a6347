# A polling loop over several shards missed entries

Status: fixed

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** 13 of 50 loops of `XREAD BLOCK 1000 STREAMS {a}s {b}s $ $` never got their entry.

**Cause.** Only a read of one shard [continued from its previous position](../clients/socket_io_streams_adapter_loses_first_broadcast.md).

**Fix.** The connection keeps one position per shard.

**Test.** `TestRepeatedPollOfSeveralShardsMissesNoEntry`.

**Cost.** One more read of a shard whose streams have changed between two polls.
