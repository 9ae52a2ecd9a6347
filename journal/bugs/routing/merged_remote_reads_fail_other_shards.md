# One pipeline of remote reads failed the reads of other shards

Status: fixed

**Found by** an independent check of the fixes (a model).

**Symptom.** On links of 10 Mbit/s, all of 50 pipelined `GET`s of 100 KB failed, and so did small reads of another shard.

**Cause.** [A fix](pipelined_remote_reads_time_out.md) had raised the replies of a merged read to 4 MiB, which took longer than the deadline.

**Fix.** The limit is 1 MiB again, and grows only where that arrives quickly.

**Test.** `TestMergedReadsWithLargeRepliesAreAllAnswered`.

**Cost.** On a slow link, a connection reads only 1 MiB of replies per round trip and shard.
