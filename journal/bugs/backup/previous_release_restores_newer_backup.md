# An earlier release restored a newer backup, and lost lists

Status: fixed

**Found by** an independent check of upgrades (a model).

**Symptom.** 3fe0432 restored a file of version 5 with exit status 0, and could not read its lists and consumer groups.

**Cause.** Releases before version 5 ignore the header's version.

**Fix.** A header above version 5 has a frame type that all earlier releases refuse. Files of version 5 stay as they are, because 44e360f7 must read them until the upgrade is finalized.

**Test.** `TestOnlyAHeaderAboveVersion5HasAnotherFrameType`.
