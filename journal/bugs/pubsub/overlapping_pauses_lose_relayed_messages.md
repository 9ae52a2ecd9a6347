# Overlapping pauses of a subscriber's node and its relay lose messages

Status: fixed

**Found by** an independent check of clients and scripts (a model), on real processes.

**Symptom.** Two pauses of 5 s in one region, 3 s apart, lost about 300 messages.

**Cause.** The next relay got only the messages that the paused one had not acknowledged. Those overtook the earlier ones, which the subscriber's node then discarded.

**Fix.** That of [a relay's crash](crashed_relay_loses_acknowledged_messages.md): the next relay gets all messages that its predecessor has not passed on.

**Test.** `TestPausedRelayLosesNoMessageForASilentSubscriber`.
