# A restarted node confirmed a subscription that got no messages

Status: fixed

**Found by.** An independent check of publish and subscribe (a model).

**Symptom.** For up to 212 ms after the confirmation, `PUBLISH` at other nodes replied 0.

**Cause.** A directory acknowledged the registration, but hid it until gossip reported its node as live.

**Fix.** A registration also counts for 2 s after any update from its node.

**Not changed.** A node that has not joined a cluster yet knows no region, and confirms a subscription at once.

**Test.** `TestSubscriptionAtRestartedNodePrecedesGossip`.

**Cost.** The subscribers of a crashed node are counted for up to 2 s instead of about 0.7 s (reasoned).
