# A connection that subscribes again after publishing to the channel falls behind

Status: open

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** With ten rounds of `SUBSCRIBE c; PUBLISH c m; UNSUBSCRIBE c` a second, the last reply took 17 s. 50749f6, which did not order these commands, took 0.2 s.

**Cause.** Each `PUBLISH` waits a round trip for its subscription, and the next `SUBSCRIBE` must follow that `PUBLISH`.

**Fix.** None was built. Deferring the subscription keeps that chain, and so the rate. Starting the `PUBLISH` earlier lets [a reply to it miss the subscription](bug-commands_overtake_subscribe.md). Refusing the excess would lose subscriptions, whose errors adapters ignore.
Publish on another connection.

**Test.** `test/knownbugs/testdata/resubscriptions_delay_connection_without_bound.py`, which is expected to fail.

**Cost.** None.
