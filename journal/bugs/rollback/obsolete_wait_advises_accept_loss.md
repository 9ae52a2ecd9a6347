# Status advised accept-loss after the last waiting replica was gone

Status: fixed

**Found by** an independent check of the operator's procedures (a model), on real processes.

**Symptom.** A machine lost power together with another, whose disk was replaced. After the drop of its only shard, `status` stayed degraded, and advised `node accept-loss`, although nothing waited.

**Cause.** A peer stayed awaited until it was cleared, which a replaced disk never is. And in the finder's script, the node also held learners of the catalog, which their leaders had removed. A held replica sends no inquiry, so it never learned that.

**Fix.** While a silent peer is awaited, the held replicas renew their waits every 10 s. A wait that nothing has renewed for 30 s is no longer reported.
The peer stays awaited internally, because a waiver for another node would otherwise cover it too.
A held learner is deleted once its search for a leader finds a lease holder that has removed its replica id, unless a loss was accepted.
The periodic check of all held replicas did not suffice: with it alone, the advice outlasted 200 s, probably because that check requires the node to have no later member either.

**Second fix.** A leader removes such a learner only after 2 minutes, and the advice stayed until then, so the finder's script still failed. Each held request now says whether its replica is only a learner.
If no other replica or message has waited for the silent nodes within 30 s, `status` reports the wait without advising `accept-loss` or `recover`. A vote request counts as a voter's wait, because a learner can miss its promotion.
The finder's script then passed three runs of three. The refusals of the recovery commands, and the errors of clients, still name `accept-loss`.

**Limit** (by reading). A learner that has missed its promotion gets no vote request while the shard's last other voter remains its leader. `status` then withholds the advice although the quorum needs that replica.
The message says that only learners are *known* to wait, and the manual covers that case.

**Test.** `TestWaitIsReportedOnlyWhileAReplicaWaits` fails without the fix. `TestHeldLearnerIsDeletedAfterItsRemoval` did too, but the periodic check now also passes it.
`TestWaitOfLearnersAdvisesNoAcceptedLoss` fails without the second fix. `TestWaitOfVoterBesideLearnerAdvisesAcceptedLoss` and `TestLearnerThatMissedItsPromotionAdvisesAcceptedLoss` check that a lost quorum keeps the advice.

**Cost** (reasoned). One pass over the held replicas every 10 s during a wait.
