# An outage of 5 s loses published messages

Status: fixed

**Found by** an independent check of messages (a model), on real processes.

**Symptom.** While two of a region's three nodes were paused for 5 s, `PUBLISH` succeeded in a quarter of the shards, and their subscribers never got those messages.

**Cause.** With both directories of a shard silent, a query trusted their replacement after 1.2 s. A silent node cannot register there.

**Fix.** A replacement also counts as incomplete until both directories have been suspects for the 10 s for which messages are kept. The cost is that `PUBLISH` gets `UNAVAILABLE` in those shards for that time, even if the nodes have crashed.

**Test.** `TestPauseOfBothDirectoriesLosesNoMessage`.
