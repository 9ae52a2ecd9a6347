# Messages were lost for as long as one link was cut

Status: fixed

**Found by.** An independent check of publish and subscribe (a model).

**Symptom.** With one link cut, 0 of 30 messages arrived, and `PUBLISH` replied 0. Reads and writes worked.

**Cause.** Registrations and messages used only direct connections.

**Fix.** If a node's own region reports a peer as silent and another region does not, all messages of the service pass a forwarder in that region. A sender pauses for a round trip when its path changes, so that the order holds.

**Test.** `TestMessagesBypassACutLink`, for one and both directions. It also subscribes during the cut, and expects no loss when the link returns.

**Cost.** One new peer message. Messages until the cut is detected are still lost. The window covers only the first link, so a flood can overflow the forwarder's queue of 32 MiB (reasoned).
