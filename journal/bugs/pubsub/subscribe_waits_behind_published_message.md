# A subscription waited behind a published message

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** On links of 2 Mbit/s, one message of 1 MB delayed another client's `SUBSCRIBE` by 4.3 s, and the later commands of its pipeline got `UNAVAILABLE`.

**Cause.** Subscriptions shared one connection with messages.

**Fix.** Subscriptions have their own traffic class, which reports and metrics count as `pubsub`. The same pipeline now takes 0.6 s.

**Test.** `TestSubscriptionPassesALargeMessage` failed before the fix.

**Cost.** One more connection between two nodes that exchange both subscriptions and messages.
