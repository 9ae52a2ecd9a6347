# A shard kept a future time after all clocks were corrected

Status: fixed

- **Found by** an independent check of clocks and expiry (a model).
- **Symptom.** All wall clocks were a day ahead for 8 s. In a shard that was written meanwhile, a later key with `EXAT` an hour ahead vanished, and one with `PX 1000` stayed.
- **Cause.** A shard's timestamp was the highest of all its entries.
- **Fix.** If the timestamp is over 1 s ahead of cluster time, reads use cluster time, and the leader logs a reset before its next write. Only a log entry ever expires a key,
  by deleting it, so a lower time revives none. The reset handles what assumed a rising time:
  - It rewinds the cursor of the timers, and moves pending garbage collection to the new time.
  - A hash keeps hiding its expired fields until they are purged, and only then lowers that bound. Meanwhile it refuses an expiry below the bound with an error.
  - It stores the old time as a floor for the generated ids of new streams, so that a deleted and recreated stream continues above its old ids.
- **Rejected.** Running all timers up to the old time first: it deletes keys that are still valid, and holds writes for as long as the garbage takes.
- **Test.** `TestShardFollowsACorrectionOfAllClocks` in `test/protocol`, and `internal/redis/command/time_reset_test.go`.
- **Cost** (reasoned). A new kind of entry and one record (data format 4), and one more lookup when `XADD *` creates a stream. Generated stream ids stay ahead until
  real time reaches them. Relative expiries and tokens that were stored under the wrong time last longer by the error.
