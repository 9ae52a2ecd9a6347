# A connection that subscribes again after publishing to the channel falls behind

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** With ten rounds of `SUBSCRIBE c; PUBLISH c m; UNSUBSCRIBE c` a second, the last reply took 17 s. 50749f6, which did not order these commands, took 0.2 s.

**Cause.** Each `PUBLISH` waits a round trip for its subscription, and the next `SUBSCRIBE` must follow that `PUBLISH`.

**Fix.** Once subscriptions have stopped a connection for half the deadline, the remaining `PUBLISH` and `PUBSUB NUMSUB` commands of that input get `UNAVAILABLE`. That ends the chain, and the last reply takes 1.3 s.

**Test.** `TestMessagesBehindSlowResubscriptionsAreRefused`.

**Rejected.** Deferring the subscription keeps the chain, and so the rate. Starting the `PUBLISH` earlier lets [a reply to it miss the subscription](commands_overtake_subscribe.md).
Refusing the subscription would lose all its messages, because adapters ignore its error.

**Cost, and what remains.** At that load, 59 of 100 messages are refused, which 50749f6 accepted. `test/knownbugs/testdata/resubscriptions_delay_connection_without_bound.py` is expected to fail for that. Publish on another connection.

**Final fix.** A waiting subscription [is registered on receipt](../../topic-order.md), so the rounds share their round trips. None of 100 messages is refused, and the last reply takes 0.3 s. `TestSustainedResubscriptionsGetEveryMessageInTime` replaces the script.
