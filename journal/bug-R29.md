# R29: CI does not assert the 5 s bound on real processes

Status: open

**Found by** the project's own review of its tests (a model), recorded in [independent-check.md](independent-check.md).

**Symptom.** CI runs without `-bounds` and `-strict-timing`. It also skips the wave, all-nodes, all-links and loop-device tests, and `TestUpgradeAfterCrash`. Only tests in virtual time assert the bound there.

**Cause.** Those tests need an idle machine, root or an older binary, and CI runs several packages at once.

**Fix.** `scripts/test-bounds.sh` now runs them in one command. CI does not call it, so the gap remains. The script has never run whole, because the machine was busy:
all its commands accept their flags, and each fault command was seen to start. `TestStalledDisk`, `TestOperatorSchedules` and `TestUpgradeAfterCrash` passed whole.
Expect it to fail on [R9](bug-R9.md) and sometimes [R20](bug-R20.md).
