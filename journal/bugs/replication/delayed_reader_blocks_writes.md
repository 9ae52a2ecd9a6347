# A delayed reader made every write fail

Status: fixed

- **Found by** an independent check of slow nodes (a model).
- **Symptom.** One reader was delayed by 0.95 s each way. After 4.4 minutes, every write at the healthy leader got `UNKNOWN`.
- **Cause.** The deadline for an acknowledgement includes the base round trip, which follows a lasting delay. The reader then counted as timely and got its grant back.
  It also did so at once whenever the shard was idle.
- **Fix.** A leader revokes and withholds its read grant while the reader's node is [slow](delayed_leader_never_steps_down.md), whatever the base round trip is.
- **Rejected.** A cap on the base round trip: it leaves the idle case.
- **Test.** `TestDelayedReaderGetsNoGrant` in `test/protocol`, with all of the reader's links delayed, and with only that to the leader.
- **Cost** (reasoned). A region that is over 750 ms from the leader forwards its reads.
