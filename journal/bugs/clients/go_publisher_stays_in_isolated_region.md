# A Go client that only published never left an isolated region

Status: fixed

**Found by** an independent check of the clients (a model).

**Symptom.** For 40 s every `Publish` succeeded, and no message reached another region.

**Cause.** Only a failed command or a subscription started the probe of the regions.

**Fix.** Publishing starts it too, and leaves a region once that has failed for 12 s.

**Test.** `TestClientThatOnlyPublishesLeavesAnIsolatedRegion`.

**Failed attempt.** Leaving at the first failed probe. An independent check of the fix (a model) lost 265 of 700 messages in a partition of 8 s, because the new epoch discarded those that the first node had kept.

**Cost.** One read per second while a client publishes. After a longer partition, the messages that the first node still keeps are discarded.
