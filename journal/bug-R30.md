# R30: tests were made lighter after they failed

Status: partly fixed

**Found by** the project's own review of its tests (a model), recorded in [independent-check.md](independent-check.md) and [process-tests.md](process-tests.md).

**Symptom.** These changes can hide a defect:

- Functional process tests use caches of 64 MiB, which hides [R16](bug-R16.md).
- Fewer fault clusters run at once, and two client tests run without the network emulator.
- `test/operations` repeats writes after `UNKNOWN`.
- The race run skips `TestOverload` and the `AtPeak` tests.

**Restored.**

| Test | What the change had hidden |
| --- | --- |
| `TestHandoffWaitsUntilTargetHoldsLease` repeated its handoff. | A handoff took each new node lease for a restart of its target, and waited 1.5 s. It now compares boots. 3 of 32 seeds failed before, and none after. |
| `TestIsolatedLeaderKeepsItsReaders` cut the reader's link last. | A leader that lost all links removed the reader that fell silent first. Placement now waits until another region answers a later heartbeat, which delays a step by up to 0.5 s. The test runs ten phases, of which three failed before. |
| `TestTailReadWaitsAtMostOneRoundTripToTheLeader` allowed a write 10 ms instead of 5. | Nothing: 5 ms is also exceeded without the append delay. The allowance is now the 8.4 ms that two syncs can take behind two others, with the applies. |
