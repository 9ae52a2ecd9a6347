# Waiters of one node are served out of their order of arrival

Status: fixed

**Found by** an independent check of pops (a model), on real processes.

**Symptom.** One push of `a b c d` gave four waiters a permutation of the elements.

**Cause.** The released waiters submitted their pops from their own goroutines. Those that found nothing rejoined in any order.

**Fix.** A queue releases each waiter once its predecessor has submitted its write, or after 250 ms. A waiter that rejoins keeps its number of arrival.

**Test.** `TestOnePushServesWaitersInArrivalOrder`.
