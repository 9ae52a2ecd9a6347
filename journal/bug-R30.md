# R30: tests were made lighter after they failed

Status: open

**Found by** the project's own review of its tests (a model), recorded in [independent-check.md](independent-check.md) and [process-tests.md](process-tests.md).

**Symptom.** These changes can hide a defect:

- Functional process tests use caches of 64 MiB, which hides [R16](bug-R16.md).
- Fewer fault clusters run at once, and two client tests run without the network emulator.
- `test/operations` repeats writes after `UNKNOWN`.
- `TestHandoffWaitsUntilTargetHoldsLease` repeats its handoff.
- `TestIsolatedLeaderKeepsItsReaders` cuts the reader's link last.
- `TestTailReadWaitsAtMostOneRoundTripToTheLeader` has a doubled allowance.
- The race run skips `TestOverload` and the `AtPeak` tests.

**Fix.** None has been attempted: no change was undone, and the stricter forms were not run again.
