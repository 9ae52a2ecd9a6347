# `node remove` kept waiting after its removal was cancelled

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** A draining node restarted on an empty directory. It became an active member, and the command waited without end.

**Cause.** The command recognized a cancellation only by seeing the health `lost`.

**Fix.** It also exits with 1, and says why, if the name has another id, or if a node that knew of the removal reports the member `live`.

**Test.** `TestNodeRemoveFailsUnlessItsTargetDrains`.

**Failed and rejected attempts.** Letting the successor inherit the removal was rejected by reasoning: the empty node would leave at once, and the command would
report success while the former directory may hold a last copy.

**Cost.** One more status request before the removal.
