# A restored shard kept a future time

Status: fixed

- **Found by** an independent check of the [reset of a shard's time](../clocks/shard_time_stays_ahead.md) (a model).
- **Symptom.** A shard was saved while its time was a day ahead. After the restore, a lock with `PX 1000` had a TTL of a day.
- **Cause.** The end of loading raises the timestamp to the origin's. The leader tracked only the timestamps of entries, so it saw no need for a reset.
- **Fix.** The leader also takes the applied timestamp, unless a reset is in flight. A recovered shard takes the same path.
- **Test.** `TestRestoredShardLeavesAFutureTime` in `internal/control/lifecycle`.
- **Cost.** None.
