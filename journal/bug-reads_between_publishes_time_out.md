# Reads between messages of two remote shards timed out

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** 45 of 60 pipelined `GET` commands failed if each had a `PUBLISH`, and the pairs alternated between two remote shards.

**Cause.** [The prediction of latencies](bug-alternating_publishes_delay_writes_without_bound.md) knew only writes, so each held read took its own round trip.

**Fix.** A shard's held reads share one request if no other shard is expected to take longer. A held write is refused once its shard's latency exceeds its time left.

**Test.** `TestReadsAndMessagesAlternateBetweenRemoteShards`.

**Cost.** If a shard suddenly slows, those reads can precede an earlier message. There is no prediction behind an unconfirmed subscription, so a connection that also subscribes all the time has its excess refused.
