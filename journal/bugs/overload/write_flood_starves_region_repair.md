# A flood of one shard slowed the repair of a region to one shard in two seconds

Status: fixed

**Found by** an independent check of [the message budget](../../message-budget.md) (a model), on real processes. That budget had caused it.

**Symptom.** Beside a flood of writes on links of 20 Mbit/s, 261 of 300 tiny shards still had two voters 80 s after a region was lost.

**Cause.** The leaders' write window keeps a queue of about 300 ms, above both limits of the budget. The budget of the surviving voter then stayed at 2 KiB/s, whatever the link's capacity.

**Fix.** Under any queue, a budget keeps a twentieth of the traffic that its node has measured with that region.

**Test.** `TestBudgetKeepsAShareOfAFloodedLink` failed before the fix. On real processes, one shard remains 31 s after the failure.

**Cost.** Reasoned: each peer's budget can take that share from a flood. The order of work is still strict, so a region's repair waits while work for forwarded reads uses the whole budget.
