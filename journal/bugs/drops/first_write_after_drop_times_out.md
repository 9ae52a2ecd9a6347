# The first write after a drop timed out in a distant region

Status: fixed

- **Found by** the control run of the test for ["A graceful stop failed a request that created a shard"](../operations/graceful_stop_fails_creation.md) (a model).
- **Symptom.** Without any fault, about half of mumbai's writes failed if it had a route to a dropped shard of that name in oregon. `50749f6` did the same.
- **Cause.** The attempt, two rounds of probes and the creation ran in sequence, and exceeded the deadline of 1.8 s.
- **Fix.** If no known member answers with a replica, the router asks the catalog beside the second round. The margin is small: a graceful stop can still fail such a write.
- **Test.** `TestFirstWriteAfterDropMeetsItsDeadline` failed before the fix. The 3,000 simulator seeds from 1619000001 passed with it.
- **Cost** (reasoned). One more catalog call when a shard has left all the members that a node knows.
