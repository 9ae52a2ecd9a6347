# Two voters handed a pinned shard to each other for ever

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** A shard was pinned to a region without a voter, with all three voters among its readers. Two voters then exchanged the leadership thousands of times, and the pin never finished.

**Cause.** The voter farthest from the pinned region had to go, and a leader that chose itself handed off. Each node ranks by its own round trips, so with nearly equal ones, two could each choose themselves.

**Fix.** A leader that is among the readers stays a voter, and makes the swap. The nearer of the other two stays too, so the pinned leader keeps its nearest partner.

**Test.** `TestVoterAmongThePinnedReadersMakesTheSwapItself` failed before the fix.

**Cost** (reasoned). The third voter can be the more distant of two readers.
