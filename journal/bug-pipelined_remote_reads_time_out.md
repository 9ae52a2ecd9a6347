# Pipelined remote reads timed out

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** Of 100 pipelined `GETRANGE` on documents of 200 KB in a region without a lease, 64 got `UNAVAILABLE`.

**Cause.** A merged read ended after 1 MiB of records or replies, and the rest took another round trip.

**Fix.** Outside the log, it ends after 32 MiB of work or 4 MiB of replies, and each of its commands has the whole work limit. A pipeline that needs more such
round trips than fit the deadline still gets errors.

**Test.** `TestMergedReadWithSmallRepliesCoversLargeRecords`.

**Cost.** A merged read can occupy a worker and a link for longer (not measured).
