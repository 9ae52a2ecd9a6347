# A voter's catch-up blocked amplified writes

Status: fixed

- **Found by** an independent check of the [disk admission](../disk-space/pipelined_stores_fill_all_disks.md) (a model), which had caused it.
- **Symptom.** For 37 s of a follower's catch-up, `SETRANGE`, `SUNIONSTORE` and reads under `ONCE` got `UNAVAILABLE`.
- **Cause.** Their work limit followed the follower's old count of work, although it copied a state and would never execute those entries.
- **Fix.** Only a follower that follows the log in time, and is not installing, lowers the limit.
- **Test.** `TestAmplifiedWritesDoNotWaitForACatchUp` in `test/protocol`.
- **Cost** (reasoned). A follower that is far behind protects its disk only by refusing entries.
