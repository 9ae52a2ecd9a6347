# The order of publish and subscribe commands

**Problem.** Messages bypass the log, so a connection ordered them with its requests by waiting in both directions. Each pair of a write and a `PUBLISH` took a round trip.
Extended deadlines, refusals of the excess and held confirmations limited the damage, in 400 lines. Socket.IO's Streams adapter still delivered only 85 of 400 broadcasts.
Changes of subscriptions waited for no write, and ten rounds of `SUBSCRIBE`, `PUBLISH` and `UNSUBSCRIBE` a second had 59 of 100 messages refused.

## Options

| Option | Result |
| --- | --- |
| `PUBLISH` in the log | Not built. Each message would need a quorum, and the order across shards would end. |
| No request waits for `PUBLISH`, and an unsubscription is confirmed locally | 400 of 400 broadcasts. The resubscriptions still lost 59 of 100, and subscriptions still overtook writes. |
| Also queue changes of subscriptions behind earlier requests | Not built. Later requests wait for a subscription, so 100 pairs of `SADD` and `SUBSCRIBE` would take 200 round trips, where they took one. |
| **Also register a waiting subscription on receipt** | 400 of 400, in order. No message of the resubscriptions is refused, and the last reply takes 0.3 s. |

## Design

A connection's topic commands start in order, each after the earlier requests of its shards. Queries and changes of subscriptions do not overlap, which costs a round trip within the region.

A `SUBSCRIBE` that cannot start sends a *reservation*: all regions then send the topic's messages to the node, but count no subscriber. Later commands wait only for that.
Every wait between regions therefore begins on receipt, and none follows another. Counting the reservation would have been simpler, but another client could then see the subscription before the earlier write.

The subscription buffers messages from its start, or from when a later request of its shard is submitted, since that request could cause one. It skips its own connection's earlier messages by their command number.

Messages wait in order behind one of an unconfirmed subscription. With `SET`, `UNSUBSCRIBE`, `SUBSCRIBE` and `SET` for a remote shard, a message therefore followed its unsubscribe reply in 20 of 20 rounds on real processes, and in none on Valkey.
Sending such messages first would reorder a publisher's messages, and delaying the second `SET` would cost a round trip per change. They now pass only the messages of other publishers, and are otherwise discarded: 0 of 20, with none reordered.
The connections of another node count as one publisher unless they send `CLIENT PUBLISHER`.

## Costs

- A later write can commit before an earlier message is sent, or an earlier subscription has ended.
- Another node counts a subscriber for up to a one-way delay after it has left.
- A subscription between two pipelined requests can get a message from before the first: 20 of those 20 rounds, and none on Valkey. Excluding that needs a round trip per pair.
- `WATCH` and `XREAD BLOCK` still wait for an earlier `PUBLISH`. They read outside the pipeline and rely on its being empty. Their replies must follow that of the `PUBLISH` anyway. Unless a link is full, the wait is a round trip within the region.
- A write between `SUBSCRIBE` and `UNSUBSCRIBE` separates their confirmations by its latency, and node-redis loses a subscription that starts between the two (reasoned). Holding the first confirmation would hold its messages too.
- A `SUBSCRIBE` behind a write is confirmed a round trip after the write's reply.

## Replaced tests

These asserted the previous contract. `TestPipelinedTopicCommandsMatchSequentialOnes`, which compares 300 random pipelines with their sequential runs, passes unchanged.

| Before | Now |
| --- | --- |
| `TestPipelinedWriteFollowsAnEarlierMessageOfItsShard`, `TestExcessWritesBetweenMessagesAreRefusedInTime` | `TestSustainedWritesBetweenMessagesSucceed`: the same loads get no error, and each message arrives exactly with its write's reply. |
| `TestBurstOfWritesAndMessagesOutlastsItsDeadline`, `TestBurstBeyondThePipelineLimitGetsNoFurtherDeadline` | `TestManyRequestsAndMessagesAlternate`: no error, also beyond the pipeline's limit. |
| `TestHeldWriteIsRefusedByItsDeadline` | `TestWriteWaitsForNoEarlierTopicQuery` |
| `TestRequestWaitsUntilAnEarlierTopicCommandIsDone` | `TestReadWaitsForNoEarlierTopicQuery` |
| `TestRequestWaitsForPublishThatAnotherShardDelays`, `TestWriteWaitsForPublishThatAnUnsubscriptionDelays` | The same with `Passes` for `WaitsFor`. |
| `TestSubscriberCountPrecedesALaterWriteOfItsShard` | `TestSubscriberCountFollowsAnEarlierWriteOfItsShard` |
| `TestMessagesBehindSlowResubscriptionsAreRefused` | `TestResubscriptionsShareTheirRoundTrips`: no error, in three round trips. |
| `TestPublishWaitsOnlyForTheEndOfASubscriptionThatItCounts` | `TestPublishAfterAnUnsubscriptionWaitsForNoDirectory`: exact counts, without a wait. |
| `TestEndOfASubscriptionIsConfirmedAfterItsDirectoriesKnowIt` | Renamed to `TestEndOfASubscriptionIsConfirmedOnceItsNodeNoLongerCountsIt`. |
| `TestQueryOfAnyRegionFollowsAConfirmedUnsubscribe` | `TestQueryOfAnyRegionFollowsAnUnsubscribeWithinARoundTrip` |
| `TestEarlyUnsubscriptionIsConfirmedWithItsSubscription` | Its write precedes the pair. `TestEarlyUnsubscriptionIsConfirmedWithTheWriteBeforeIt` has the original pipeline, and expects a gap of exactly the write's latency. |
| `TestPublishWaitsWithoutStoppingItsConnection` | Its third write is submitted at once. |
| `resubscriptions_delay_connection_without_bound.py`, `socket_io_loses_room_after_quick_rejoin.py` | Both passed. `TestSustainedResubscriptionsGetEveryMessageInTime` and `TestUnsubscriptionWaitsForNoDirectory` replace them. |
