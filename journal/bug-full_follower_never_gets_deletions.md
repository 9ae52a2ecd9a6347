# A follower on a full disk never got deletions

Status: partly fixed

- **Found by** an independent check of the [disk admission](bug-pipelined_stores_fill_all_disks.md) (a model), which had caused it.
- **Symptom.** A follower missed `SETRANGE key 1 x`, and returned with less than a quarter of its reserve. It took no further entry, so deletions freed nothing there.
- **Cause.** Below that level, its budget for amplified entries and for a committed backlog was 0.
- **Fix.** It may then use half of the space that it found, once, for entries whose bound fits on the disk.
- **Still open.** If the missed writes really do not fit, the follower cannot reach the deletions behind them. It lags until space is freed in another way, or until the leader's log
  has moved on and it copies the state instead. Before the disk admission, it exited.
- **Test.** `TestFullFollowerReachesDeletions` in `test/protocol`. `TestFullFollowerSkipsDeletedBacklog` shows the open part.
- **Cost** (reasoned). Such a follower has less margin for flushes and compactions.
