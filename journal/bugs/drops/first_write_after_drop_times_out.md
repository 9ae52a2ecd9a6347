# The first write after a drop timed out in a distant region

Status: fixed

- **Found by** the control run of the test for ["A graceful stop failed a request that created a shard"](../operations/graceful_stop_fails_creation.md) (a model).
- **Symptom.** Without any fault, about half of mumbai's writes failed if it had a route to a dropped shard of that name in oregon. `50749f6` did the same.
- **Cause.** The attempt, two rounds of probes and the creation ran in sequence, and exceeded the deadline of 1.8 s.
- **Fix.** If no known member answers with a replica, the router asks the catalog beside the second round. The margin was small, and a graceful stop could still fail such a write.
- **Test.** `TestFirstWriteAfterDropMeetsItsDeadline` failed before the fix. The 3,000 simulator seeds from 1619000001 passed with it.
- **Cost** (reasoned). One more catalog call when a shard has left all the members that a node knows.

## With a graceful stop

A drop's notice now [deletes the old route](../operations/graceful_stop_fails_creation.md), so this needs a write that precedes the notice. After the creation, the router still waited for its second round,
whose probes were for the dropped shard. Each row has 400 such writes from ten seeds, in virtual time, while the other node of the writer's region stops:

| Router | Failed writes | Median | Slowest |
| --- | --- | --- | --- |
| Before | 20, in all ten seeds | 1.50 s | 1.80 s |
| A later incarnation from the catalog ends the running round | 0 | 1.45 s | 1.61 s |
| The catalog is asked at the former leader's refusal | 0 | 1.28 s | 1.50 s |
| Both | 0 | 1.23 s | 1.40 s |

- **Second fix.** The first of those changes, which adds no catalog call. The other was not kept: it would send a creation after each move of a shard, before any remaining member has been asked.
- **Test.** `TestGracefulStopFailsNoCreationBeforeTheNotice` fails without it. The remaining margin is 0.19 s, and was not measured on real processes or beside competing creations.
