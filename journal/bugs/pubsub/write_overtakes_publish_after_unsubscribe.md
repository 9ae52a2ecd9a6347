# A write overtook a PUBLISH that waited for an unsubscription

Status: fixed

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** After `UNSUBSCRIBE c; PUBLISH c first; SET k`, a client that had read `k` published its message before `first` in 10 of 10 trials. No release had this bug.

**Cause.** A request [waited only for a message behind one of another shard](later_write_overtakes_publish.md). That missed a message that waits for the end of a subscription, or behind a `PUBSUB NUMSUB` of several shards.

**Fix.** Both now hold the later requests of the shard.

**Tests.** `TestWriteWaitsForPublishThatAnUnsubscriptionDelays`, `TestHeldWriteIsRefusedByItsDeadline`.

**Cost.** Such a request waits for a round trip to the farthest region.
