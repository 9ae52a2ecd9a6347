# A burst of subscriptions stalled its node

Status: fixed

**Found by.** An independent check of overload (a model).

**Symptom.** 200,000 subscriptions at once stopped all writes at the node for 23 to 48 s.

**Cause.** While a subscriber waited, the registrar sorted and queued all unacknowledged topics every 250 ms.

**Fix.** [The new registrar](many_subscriptions_block_event_loop.md) keeps an ordered queue, and repeats only the oldest unacknowledged batches.

**Test.** `TestManySubscriptionsAreHandledInBoundedSteps`. On real processes, the longest gap between writes is now 0.1 s.

**Cost.** That of the new registrar.
