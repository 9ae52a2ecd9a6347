# A pipelined PUBLISH is delivered before the write that it announces

Status: fixed

**Found by** an independent check of messages (a model), on real processes.

**Symptom.** While commits paused for 2 s, `SET` got `UNKNOWN` and the `PUBLISH` behind it succeeded. The subscriber read the old value, and the `SET` committed afterwards.

**Cause.** The pipeline took `UNKNOWN` for the end of the write.

**Fix.** The pipeline remembers the shards with such a write. A `PUBLISH` there first submits a write that changes nothing, after which the earlier one cannot be applied, and gets `UNAVAILABLE` if that fails.
The cost is that this connection cannot publish in that shard until the shard has a quorum.

**Test.** `TestPublicationFollowsWriteWithUnknownOutcome`.
