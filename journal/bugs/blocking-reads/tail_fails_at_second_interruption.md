# A tail failed at its second interruption

Status: fixed

**Found by.** An independent check of the commands (a model).

**Symptom.** `XTAIL` got `UNAVAILABLE` at the second restart of a follower, although the shard was always available.

**Cause.** No success cleared the time of a tail's first failure.

**Fix.** Every result clears it. Waits that keep failing at once, while plain reads succeed, are now repeated with the growing pause that a missing shard gets.

**Test.** `TestTailSurvivesSeparateInterruptions`.

**Cost.** None known.
