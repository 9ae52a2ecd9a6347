# Reading ahead executed entries that the work limit skips

Status: fixed

- **Found by** an independent check of the [work limit](../overload/costly_entries_outlast_their_load.md) (a model).
- **Symptom.** After 480 pipelined blocks of 30 `APPEND`s to a string of 900 kB, the shard accepted no write for 17 s.
- **Cause.** Entries that count as short are first executed alone to load their records, and that ignored the limit.
- **Fix.** A task sums the work of these executions, and omits an entry whose limit that sum exceeds.
- **Test.** `TestReadAheadOmitsSkippedEntries` in `test/protocol`.
- **Cost.** None.
