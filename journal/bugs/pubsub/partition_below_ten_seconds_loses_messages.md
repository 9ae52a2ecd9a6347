# A partition of 9 to 10 s loses messages

Status: fixed

**Found by** an independent check of the core (a model), on real processes.

**Symptom.** A partition of 9.3 s lost messages, also some that were published after its end. In some runs, later messages were delayed by 10 s.

**Cause.** Messages and subscriptions were kept for exactly 10 s, which included the time since the last renewal and that of the reconnection.
The delay is not traced on real processes. In virtual time, it needs a link that is never idle: every acknowledgment is outdated while messages expire, and the sender ignored the gap that it reported.

**Fix.** Both are kept for 14 s. An outdated acknowledgment's gap causes a retransmission.

**Cost.** A failed node's messages occupy the buffers for 4 s longer.

**Tests.** `TestPartitionJustBelowTenSecondsLosesNoMessage`. `TestMessagesResumeAfterAnOutageInWhichTheyBeganToExpire` gets 164 messages within 3 s, and none without the retransmission.
