# Status advised accept-loss after the last waiting replica was gone

Status: fixed

**Found by** an independent check of the operator's procedures (a model), on real processes.

**Symptom.** A machine lost power together with another, whose disk was replaced. After the drop of its only shard, `status` stayed degraded, and advised `node accept-loss`, although nothing waited.

**Cause.** A peer stayed awaited until it was cleared, which a replaced disk never is. And in the finder's script, the node also held learners of the catalog, which their leaders had removed. A held replica sends no inquiry, so it never learned that.

**Fix.** While a silent peer is awaited, the held replicas renew their waits every 10 s. A wait that nothing has renewed for 30 s is no longer reported.
The peer stays awaited internally, because a waiver for another node would otherwise cover it too.
A held learner is deleted once its search for a leader finds a lease holder that has removed its replica id, unless a loss was accepted.
The periodic check of all held replicas did not suffice: with it alone, the advice outlasted 200 s, probably because that check requires the node to have no later member either.

**Limit.** A leader removes such a learner only after 2 minutes, and the advice stays until then. The finder's script allows 45 s, and so still fails. With 200 s, it passed after 169 s in all.

**Test.** `TestWaitIsReportedOnlyWhileAReplicaWaits` fails without the fix. `TestHeldLearnerIsDeletedAfterItsRemoval` did too, but the periodic check now also passes it.

**Cost** (reasoned). One pass over the held replicas every 10 s during a wait.
