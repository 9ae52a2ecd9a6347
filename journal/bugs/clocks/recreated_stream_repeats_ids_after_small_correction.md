# A recreated stream repeated its ids after a small correction

Status: fixed

- **Found by** an independent check of the [reset of a shard's time](shard_time_stays_ahead.md) (a model).
- **Symptom.** After all clocks stepped back by 0.9 s, over 30 rounds of `XADD *` and `DEL` got the same ids.
- **Cause.** The shard's time stands still for a correction below 1 s, and only a reset stored the floor for generated ids.
- **Fix.** Removing a stream whose last id has the current timestamp raises the floor too. The floor's record is deleted once that time has passed.
  A stream that is created twice within one block needed [another fix](../commands/r46_recreated_stream_repeats_id.md).
- **Test.** `TestStreamIDsIncreaseWhileTimeStandsStill` in `internal/redis/command`.
- **Cost.** A stream that is created in the millisecond of such a removal starts with a high sequence number.
