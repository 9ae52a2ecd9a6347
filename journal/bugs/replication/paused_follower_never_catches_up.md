# A paused follower of a busy shard never caught up

Status: fixed

**Found by** an independent check of intermittent tests (a model), which ran the tests in virtual time with other random streams.

**Symptom.** After a short silence, a follower fell ever further behind, although its link had spare capacity. `TestBusyShardKeepsWritingAfterADelayIncrease` failed on 16 of 39 other streams.

**Cause.** Unless commits waited for it, a follower got one append of 4 MiB per round trip. The shard's writes were faster.

**Fix.** The appends of every paused follower are pipelined, within the budget of the round and the 32 MiB that Raft has in flight.

**Test.** `TestPausedFollowerOvertakesWritesOfSeveralAppendsPerRoundTrip` was 120 entries behind before the fix. The first test passes on 24 streams.

**Limit.** Reasoned: a round still queues at most 120 ms per round trip, so that such a follower cannot fill its link. If the writes need more of the link than that, it catches up by a copy once the log is truncated.
