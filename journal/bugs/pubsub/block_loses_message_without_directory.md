# A successful block loses its messages whenever PUBLISH would be refused

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** After two of a region's three nodes had crashed, `EXEC` succeeded, and each message in the affected shards reached nobody. Without a fault, a script with 10,000 messages of 350 bytes lost two thirds of them on an idle link.

**Cause.** The messages of an applied request followed the rules of `PUBLISH`, but their refusal was only counted. In the first case no directory answered. In the second, the window of an unknown link grew too slowly for the deadline.

**Fix.** If such a message's query fails, or its window is still full at the deadline, the client gets the reply, and the node holds the message in its connection's queue. It repeats the query [until that succeeds](held_messages_expire_during_lookup.md).
A planned stop waits for held messages.
If matching its channel exceeds the work limit of one query, the directory answers in pages.

**Regression.** At first, such a message entered the outbox whatever its window. An independent check of that fix (a model) showed that a burst of scripts on a link of 2 Mbit/s then made the node refuse all other
publishers for over a minute. Held messages now wait for the window, and yield it to the others: `TestBacklogOfAppliedRequestsRefusesNoMessageOfAnotherConnection`, which fails without that.

**Rejected.** A later reply would make libraries resend the write. An error would discard the request's result.

**Cost.** Up to 32 MiB of held messages per node. A plain `PUBLISH` behind them on that connection gets `UNAVAILABLE`, in any shard.
A subscription that begins while a message is held can receive it. A message is still dropped [beyond that limit](held_messages_overflow.md), which the list of lost messages now has in place of a link that stays full.

That check also found that [a burst of paged queries timed out](paged_queries_of_a_burst_all_time_out.md), which is fixed. A held message waits for its slowest region, which delayed a local subscriber by 48 s.

**Tests.** `TestMessagesOfAppliedRequestsOutlastTheFailureOfBothDirectories`, `TestMessagesOfAnAppliedRequestOutlastAFullWindow` and `TestMessageOfAnAppliedRequestReachesPatternsBeyondTheWorkLimit` fail without the fix. `TestHeldMessagesAreLimitedInSizeAndOutlastAnyOutage`.
