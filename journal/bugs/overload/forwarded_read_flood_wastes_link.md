# A flood of forwarded reads succeeds at a fifth of the link's capacity

Status: open

**Found by** `BenchmarkFlowControl` (written by a model), in virtual time.

**Symptom.** A region without a lease reads values of 19 KB from one shard, at three times the capacity of its link of 10 Mbit/s. In 15 s, 175 reads succeed, although the link can carry 1,000 replies.

**Cause.** For 5 s, the router lets 512 reads wait for its window, whatever their size. That many need 8 s of this link, so most probably leave just before their deadline, and their replies arrive after it.
With a limit of 32, 731 reads succeeded. That is no fix, because it would refuse the short bursts of small reads that the limit is for.

**Test.** `TestFloodOfForwardedReadsUsesHalfOfTheLink` is expected to fail.

**Workaround.** Pin a reader to that region.
