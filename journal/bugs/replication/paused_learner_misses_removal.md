# A paused learner never learned of its removal

Status: fixed

**Found by** the simulator, with seed 1414014373 at `437322f`.

**Symptom.** A learner was paused for 5 s while it and its leader were removed. It kept its replica for good.

**Cause.** A removed leader repeats its release for only 3 s of silence. The learner's pause postponed its node lease, so its vote grant stayed in force, and a
replica with a leader never asks about its membership.

**Fix.** If only a pause has kept a node lease in force, its vote grants are sent again 10 to 20 s later. The leader's tombstone answers with a release, and the
learner then asks.

**Test.** `TestPausedLearnerLearnsOfItsRemovalWithItsLeader` in `test/protocol`.

**Cost.** Reasoned: two messages per followed shard after a pause of over 1.25 s, spread over 10 s.
