# Tests were made lighter after they failed

Status: fixed

**Found by** the project's own review of its tests (a model), recorded in [independent-check.md](../../independent-check.md) and [process-tests.md](../../process-tests.md).

**Symptom.** These changes could hide a defect:

- Functional process tests used caches of 64 MiB, which hid ["A new node with the default cache stalled replies"](../storage/default_cache_stalls_new_node.md).
- Fewer fault clusters ran at once, and two client tests ran without the network emulator.
- `test/operations` repeated writes after `UNKNOWN`.
- The race run skipped `TestOverload` and the `AtPeak` tests.

**Restored.**

| Test | What the change had hidden |
| --- | --- |
| `TestHandoffWaitsUntilTargetHoldsLease` repeated its handoff. | A handoff took each new node lease for a restart of its target, and waited 1.5 s. It now compares boots. 3 of 32 seeds failed before, and none after. |
| `TestIsolatedLeaderKeepsItsReaders` cut the reader's link last. | A leader that lost all links removed the reader that fell silent first. Placement now waits until another region answers a later heartbeat, which delays a step by up to 0.5 s. The test runs ten phases, of which three failed before. |
| `TestTailReadWaitsAtMostOneRoundTripToTheLeader` allowed a write 10 ms instead of 5. | Nothing: 5 ms is also exceeded without the append delay. The allowance is now the 8.4 ms that two syncs can take behind two others, with the applies. |
| Functional process tests had small caches. | Nothing since R16 was fixed. All eight packages pass with the default. `TestOperatorSchedules` has always had 64 MiB, and keeps it. |
| Client tests ran without the emulator. | Nothing in five runs, one of them on 2 cores. The test that adds a node never had it, because the emulator refuses connections to a node that it has not started. |
| `test/operations` repeated writes after `UNKNOWN`. | Nothing. The package passes on 2 cores, also under the race detector. The tests that write right after a kill passed 20 times each on a busy machine. |
| The race run skipped `TestOverload`. | No race in one run. A node reached 1,711 of the allowed 2,048 MiB with the detector's shadow memory, so that run triples the bound. The ordinary run keeps it. |

**Only in `scripts/test-bounds.sh`.** Both passed once.

| Strict form | Why CI omits it |
| --- | --- |
| The `AtPeak` tests under the race detector | They are in virtual time on one goroutine, and took 523 s instead of 95 s. |
| All seven fault clusters at once | With their build they took 5 CPU-minutes in 2 minutes, which 2 cores do not have. On 2 shared cores under the race detector, even one cluster of 12 nodes fell behind its open-loop load: after 7 minutes the test had 28,700 goroutines. |
