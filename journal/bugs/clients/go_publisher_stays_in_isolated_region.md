# A Go client that only published never left an isolated region

Status: fixed

**Found by** an independent check of the clients (a model).

**Symptom.** For 40 s every `Publish` succeeded, and no message reached another region.

**Cause.** Only a failed command or a subscription started the probe of the regions.

**Fix.** Publishing starts it too.

**Test.** `TestClientThatOnlyPublishesLeavesAnIsolatedRegion`.

**Cost.** One read per second while a client publishes. Messages resumed after 6 s.
