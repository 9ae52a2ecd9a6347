# A long burst of writes and messages was held for over 4.5 s

Status: fixed

**Found by** an independent check of the fixes (a model).

**Symptom.** One pipeline of 3,000 pairs of `INCR` and `PUBLISH` in one shard took 5.5 s, and one of 10,000 pairs 9.9 s. [A burst is held for at most 4.5 s](alternating_publishes_delay_writes_without_bound.md).

**Cause.** A connection stops reading at 4,096 unanswered commands, and a deadline starts when its command is read. Each refill of the pipeline was held for another 1.2 s or more.

**Fix.** If a held request times out while a full pipeline keeps input in the socket, all held requests get `UNAVAILABLE`. So do the later requests that are held or belong to those shards,
until the socket is empty or 1.8 s have passed. No request starts earlier, so the order is unchanged. Both bursts now take 4.0 to 4.1 s.

**Not changed.** The remaining messages are still published, which takes its own time after the last refusal. 100,000 pairs ended after 4.9 s, and 5,000 pairs with messages of 1 KB for a distant subscriber after 5.4 s (one run each).

**Failed attempt.** Refusing only the requests behind an unsent message let one write pass at each refill, which added a round trip.

**Test.** `TestBurstBeyondThePipelineLimitGetsNoFurtherDeadline`.

**Cost.** 12 instead of 27 of the 10,000 writes succeed. Plain writes of the shard that follow in the same input are refused too.
