# A relay's crash loses the messages that it has acknowledged

Status: fixed

**Found by** an independent check of the known issues (a model), from the code.

**Symptom.** Subscribers of healthy nodes missed messages when a third node of their region crashed or restarted.

**Cause.** The relay acknowledged a message once it was in its own outbox, and the publisher's node then discarded its copy.

**Fix.** From version 6, an acknowledgment also counts the messages that the relay has not passed on, and names its boot. The publisher's node keeps those, and gives them to the relay's successor or next boot. Receivers discard duplicates.
The kept messages occupy no window and have their own limit, so a silent subscriber's node delays no other.

**Cost.** One more acknowledgment between regions after each burst, and a poll per reply timeout while a subscriber's node is silent. Up to 8 MiB per relay, and a quarter of the outbox's budget in all.
A relay's crash still loses the messages beyond that limit.

**Tests.** `TestCrashedRelayLosesNoMessageThatItHasAcknowledged`, `TestSilentSubscriberNodeDelaysNoMessageForItsNeighbor`.
