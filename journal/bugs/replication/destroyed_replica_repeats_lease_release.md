# A destroyed replica repeated a lease release forever

Status: fixed

- **Found by** a simulator sweep: seed 980022882 at `50749f6`.
- **Symptom.** A removed reader sent a release every 450 ms although each was acknowledged, so the cluster never became idle.
- **Cause.** The replica was destroyed while its grantor was silent, with one release unanswered. A read was still on a stalled worker. When it finished, after the grantor had
  returned, the host processed the destroyed replica once more. That resent the release and set a timer, and the answers no longer reached it.
- **Fix.** `PrepareDestroy` forgets the releases. The node answers for the replica from then on.
- **Test.** `TestDestroyedReplicaSendsNoRelease` in `test/protocol` is the seed's schedule.
- **Cost.** None.
