# A wrong clock behind a delayed link starts up to 1 s off

Status: open

- **Found by** the black-box test, and recorded in [cluster time](cluster-time.md#delayed-responses).
- **Symptom.** A node starts with a wrong wall clock while all its messages are delayed by up to 2 s in one direction. Its cluster time is off by half of the delay until faster responses arrive.
- **Cause.** A response bounds the peer's time only to the round trip. A delay on the way out with an earlier time, and one on the way back with a later time, produce the same messages,
  so no rule can choose between them without a right local clock.
- **Options** (reasoned, none built). The earliest bound never expires a key early, but stores relative expiries too early by the whole delay. Waiting for a fast response leaves the
  node without cluster time, so its keys expire late without bound. Refusing every request that an expiry within the uncertainty could affect would be right, but needs a range of
  times in each log entry.
- **Test.** `TestWrongClockStartsBehindADelayedLink` in `internal/replication/liveness` is expected to fail: the offset is 725 ms for a delay of 1.5 s.
- **Workaround.** Synchronize the wall clock before the node starts.
