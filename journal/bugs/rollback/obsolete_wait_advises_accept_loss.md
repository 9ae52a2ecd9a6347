# Status advised accept-loss after the last waiting replica was gone

Status: fixed

**Found by** an independent check of the operator's procedures (a model), on real processes.

**Symptom.** A machine lost power together with another, whose disk was replaced. After the drop of its only shard, `status` stayed degraded, and advised `node accept-loss`, although nothing waited.

**Cause.** A peer stayed awaited until it was cleared, which a replaced disk never is.

**Fix.** While a silent peer is awaited, the held replicas renew their waits every 10 s. A wait that nothing has renewed for 30 s is no longer reported.
The peer stays awaited internally, because a waiver for another node would otherwise cover it too.

**Test.** `TestWaitIsReportedOnlyWhileAReplicaWaits` fails without the fix.

**Cost** (reasoned). One pass over the held replicas every 10 s during a wait.
