# A pipelined PUBLISH made later writes fail

Status: fixed

**Found by.** An independent check of streams and blocking reads (a model).

**Symptom.** On an idle cluster, 5 of the 10 writes in a pipeline of `XADD` and `PUBLISH` pairs got `UNKNOWN` or `UNAVAILABLE`. Pipelined blocks with `WATCH` failed likewise.

**Cause.** Each `PUBLISH` stopped the connection for a write's round trip, while the deadlines of all commands ran from the pipeline's receipt.

**Fix.** `PUBLISH` waits in a queue until its shard's earlier commands are done, and the connection continues. The queue keeps a publisher's order across shards.
Each write still waits for the message before it, so such a burst [gets up to 4.5 s](alternating_publishes_delay_writes_without_bound.md).
Commands that still stop the connection, such as `WATCH` and `PUBSUB CHANNELS`, restart the deadline of the commands behind them, unless it has run out.

**Tests.** `TestPublishWaitsWithoutStoppingItsConnection`, `TestPipelinedWatchBlocksGetTheirOwnDeadlines`.

**Cost.** The last reply to a pipeline with many `WATCH` blocks can take longer than one deadline. It used to be an error.

**What remains.** Beyond such a burst, writes in excess of one pair per round trip get `UNAVAILABLE`. `TestManyRequestsAndMessagesAlternate` is expected to fail.

**Final fix.** [No request waits for a `PUBLISH`](../../topic-order.md) any more. `TestManyRequestsAndMessagesAlternate` expects no error.
