# An archive without a quorum appended notices forever

Status: fixed

**Found by** an independent check of recoveries (a model), by reading. It was then reproduced in virtual time.

**Symptom.** Two voters failed during the switch of `restore --replace`. The third appended 9 notices a minute to the catalog, which keeps them.

**Cause.** A follower repeats all steps of the switch until the last one, which needs the archive's quorum, has succeeded.

**Fix.** A node appends the notice of a switch once per boot.

**Test.** `TestFollowerOfAnArchiveWithoutAQuorumAnnouncesTheSwitchOnce` failed before the fix.
