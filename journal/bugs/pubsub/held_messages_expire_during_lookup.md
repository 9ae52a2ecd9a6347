# A script's messages were lost if their lookup took over 25 s

Status: fixed

**Found by** a review of the manual's list of lost messages (a model).

**Symptom.** On real processes, a script published 500 messages to a channel that 15,000 costly patterns examine. It succeeded, and 177 messages arrived.

**Cause.** A [held message](block_loses_message_without_directory.md) expired 25 s after its deadline. Each repeat of its query also had 1.5 s for all its pages, so a longer query never succeeded.

**Fix.** A held message does not expire, and the query of a connection's first one has no deadline. In the same case, all 500 arrived in order, the last after 73 s.

**Cost.** The connection's later `PUBLISH` gets `UNAVAILABLE` for as long as it has held messages. Their matching occupies the shard's directories for that long.

**Limits.** [Held messages can overflow](held_messages_overflow.md). They were also lost [at a planned stop](planned_stop_ends_slow_lookups.md), and [beyond 16 MiB of patterns](message_exceeds_size_of_patterns.md).

**Tests.** `TestHeldMessagesAreLimitedInSizeAndOutlastAnyOutage` and `TestBurstOfAnAppliedRequestOutlastsQueriesOfSeveralSeconds` fail without the fix. The first replaces a test that expected the expiry.
`TestHeldMessageBeyondTheWorkLimitOfOnePatternBlocksNoLaterMessage` fails if a query that can never succeed is repeated too.
