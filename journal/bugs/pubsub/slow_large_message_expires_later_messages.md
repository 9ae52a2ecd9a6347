# The transfer of a large message makes later messages expire

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** On links of 2 Mbit/s, a message of 4 MB and 10 small ones were accepted during an outage of 4 s. The small ones were lost.

**Cause.** Messages expired 14 s after their stream's last acknowledgment, and a message in transit causes none.

**Fix.** They expire only after their destination has been silent for that time.

**Cost.** The messages for a node that answers stay in the outbox until they are acknowledged, within its limits.

**Test.** `TestTransferOfALargeMessageDoesNotCountAsAnOutage`, which fails without the fix.
