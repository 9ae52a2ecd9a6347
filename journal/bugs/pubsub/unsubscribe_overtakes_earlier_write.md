# UNSUBSCRIBE overtakes an earlier write

Status: fixed

**Found by.** An independent check of clients (a model). 50749f6 has this bug too.

**Symptom.** A RESP3 connection pipelined `DEL {acme}online` and `UNSUBSCRIBE {acme}inbox`. Another client's `PUBLISH` then found no subscriber, and its next `EXISTS` still found the key.

**Cause.** `replyAfterRelease` defers an unsubscription only behind earlier topic commands, not behind the shard's requests. `runSubscribe` does not wait for them either.

**Fix.** None has been implemented or tried. A deferred unsubscription would add a commit round trip to each later subscription to its channel, and [such waits make `PUBLISH` fail](resubscriptions_delay_connection_without_bound.md).

**Test.** `TestUnsubscribeFollowsAnEarlierWriteOfItsShard` is expected to fail.

**Final fix.** Changes of subscriptions [wait in the pipeline](../../topic-order.md) for their shard's earlier requests. That test passes, and so does `TestSubscribeFollowsAnEarlierWriteOfItsShard`.
