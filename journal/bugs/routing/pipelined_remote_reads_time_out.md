# Pipelined remote reads timed out

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** Of 100 pipelined `GETRANGE` on documents of 200 KB in a region without a lease, 64 got `UNAVAILABLE`.

**Cause.** A merged read ended after 1 MiB of records or replies, and the rest took another round trip.

**Fix.** Outside the log, it may do 32 MiB of work, and each of its commands has the whole work limit. The first one still ends at 1 MiB of replies. If the rest would need over half of the time left,
the next grows, up to 8 MiB, but only so far that it takes 600 ms if all of the measured time was transfer. 100 reads of 200 KB from frankfurt to tokyo now succeed. What does not arrive by the deadline is refused.

**Tests.** `TestMergedReadWithSmallRepliesCoversLargeRecords`, `TestMergedReadsGrowOnlyOnAFastLink`.

**Failed and rejected attempts.** A fixed 4 MiB of replies [blocked slow links](merged_remote_reads_fail_other_shards.md). Renewing the deadline after each part would let go-redis time out and resend the pipeline's writes.

**Cost.** A merged read can occupy a worker for longer (not measured), and a link for up to 600 ms less its round trip. By calculation, one connection gets about 30 MiB of a shard within a deadline at a round trip of 230 ms, whatever the link's capacity.
