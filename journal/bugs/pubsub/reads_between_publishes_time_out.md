# Reads between messages of two remote shards timed out

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** 45 of 60 pipelined `GET` commands failed if each had a `PUBLISH`, and the pairs alternated between two remote shards.

**Cause.** A read [waits for the message before it](alternating_publishes_delay_writes_without_bound.md), which waits for the read before that. Each round of the shards thus takes a round trip.

**Fix.** None keeps the order. With the longer deadline of a burst, 26 of the 60 get `UNAVAILABLE` (one run).

**Failed attempt.** A shard's held reads shared one request if no other shard was expected to take longer. They then preceded earlier messages.

**Test.** `TestManyRequestsAndMessagesAlternate` is expected to fail.

**Cost.** None.

**Final fix.** [No request waits for a `PUBLISH`](../../topic-order.md) any more. `TestManyRequestsAndMessagesAlternate` expects no error.
