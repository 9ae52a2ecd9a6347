# A connection that published to its rooms before leaving them got ever later replies

Status: fixed

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** With ten rounds of `SUBSCRIBE`, `PUBLISH` and `UNSUBSCRIBE` a second, the last reply took 17 s. No release had this bug.

**Cause.** An `UNSUBSCRIBE` after a `PUBLISH` to its channel stopped the connection until that was done, which took the round trip of the `SUBSCRIBE` before it.

**Fix.** The subscription ends in the background after those commands, and the connection continues. A `SUBSCRIBE` waits only up to the last command that has named its channel. The slowest reply then took 0.8 s.

**Test.** `TestUnsubscriptionAfterAPublishDoesNotStopItsConnection`.

**Cost.** One goroutine per waiting `UNSUBSCRIBE`. Pairs of `PUBLISH c; SUBSCRIBE c` in one shard still take a round trip each, as their order requires.
