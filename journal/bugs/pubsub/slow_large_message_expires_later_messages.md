# The transfer of a large message makes later messages expire

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** On links of 2 Mbit/s, a message of 4 MB and 10 small ones were accepted during an outage of 4 s. The small ones were lost.

**Cause.** Messages expired 14 s after their stream's last acknowledgment, and a message in transit causes none.

**Fix.** They expire only after their destination has been silent for that time.

The finder also lost messages in two outages of 7 to 8 s with 0.5 to 1 s between them. In virtual time, gaps of 0.5 to 1.5 s now lose none. A gap of 0.3 s still does, because the node
acknowledges nothing in it, so the two count as one [outage of over 10 s](../../../docs/reference/messaging.md#lost-messages).

**Cost.** The messages for a node that answers stay in the outbox until they are acknowledged, within its limits.

**Test.** `TestTransferOfALargeMessageDoesNotCountAsAnOutage`, which fails without the fix.
