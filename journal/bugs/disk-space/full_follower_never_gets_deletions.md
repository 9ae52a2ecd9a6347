# A follower on a full disk never got deletions

Status: fixed

**Found by** an independent check of the [disk admission](pipelined_stores_fill_all_disks.md) (a model), which had caused it.

**Symptom.** A follower missed `SETRANGE key 1 x`, and returned with less than a quarter of its reserve. It took no further entry, so deletions freed nothing
there.

**Cause.** Below that level, its budget for amplified entries and for a committed backlog was 0. Missed writes that really did not fit blocked the deletions
behind them. Nor could it copy the state, which needed half of the reserve.

**Fix.** Such a follower may use half of the space that it found, once, for entries whose bound fits. If a committed entry has not fit for 5 s, it asks its
leader for a catch-up. Below half of the reserve, a catch-up now runs and is merged if the shard has not grown and its changes take at most an eighth of the
free space. Any other is discarded at once, and tried again after 10 s.

**Test.** `TestFullFollowerReachesDeletions`, `TestFullFollowerSkipsDeletedBacklog` and `TestFullFollowerCopiesTheStateOnlyOnceItHasShrunk` in `test/protocol`.

**Cost.** Reasoned: such a follower has less margin for flushes and compactions. It still lags while its shard is larger than it was, or has changed by more
than that eighth. A cursor stores one more number.
