# A flood of forwarded reads succeeded at a fifth of the link's capacity

Status: fixed

**Found by** `BenchmarkFlowControl` (written by a model), in virtual time.

**Symptom.** A region without a lease read values of 19 KB from one shard, at three times the capacity of its link of 10 Mbit/s. In 15 s, 175 reads succeeded, although the link can carry 1,000 replies.

**Cause.** Up to 512 reads wait for the window, so most left just before their deadline, and their replies arrived after it. The deadline also freed their part of the window while the reply still occupied the link.

**Fix.** While others wait, a read is refused instead of sent unless its deadline leaves a round trip, and the time that the window's replies need on the link. 725 reads now succeed, and 711 without `link_mbit_s`.

**Failed attempts.** A limit of 32 waiting reads refused short bursts of small reads. With only the round trip as the margin, under 500 reads succeeded.

**Test.** `TestFloodOfForwardedReadsUsesHalfOfTheLink` failed before the fix.
