# Pipelined remote reads timed out

Status: partly fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** Of 100 pipelined `GETRANGE` on documents of 200 KB in a region without a lease, 64 got `UNAVAILABLE`.

**Cause.** A merged read ended after 1 MiB of records or replies, and the rest took another round trip.

**Fix.** Outside the log, it may do 32 MiB of work, and each of its commands has the whole work limit. The 1 MiB of replies remains, so a pipeline with more MiB
than round trips fit the deadline still gets errors. Use shorter pipelines, or a block.

**Test.** `TestMergedReadWithSmallRepliesCoversLargeRecords`.

**Failed and rejected attempts.** 4 MiB of replies [blocked slow links](bug-merged_remote_reads_fail_other_shards.md).

**Cost.** A merged read can occupy a worker for longer (not measured).

**Expected failure.** `test/knownbugs/testdata/pipelined_remote_reads_time_out.py` shows the remainder with 100 pipelined reads of 200 KB.
