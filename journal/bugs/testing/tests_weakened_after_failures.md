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

**Later changes**, as judged by an independent check (a model).

| Test | Change | Verdict |
| --- | --- | --- |
| `TestUnreadRepliesOfWritesStayWithinTheMemoryBound` | It kept values of 1 MiB when the limit rose to 4 MiB. | That hid [a bug](../overload/largest_replies_exceed_memory_limit.md). Since its fix, a second case has the largest values and a limit of 1 GiB. CI runs the test, for 8 s where the bug was measured for 16 s. The check did not run it. |
| `TestUnannouncedArrivalTakesLittleMoreThanItsCopy`, `TestBusyArrivalIsCopiedOverTheLinksWithoutItsReads` | The replica's lease may take a round trip and 150 ms longer. | The push to a cache really delays the copy: 3 or 4 of 21 cases exceed the old limit on each of 11 seeds, by up to 329 ms. No promise names that time. But a cache met the old limit for local reads, of up to 3.9 s, within 640 ms. That limit is now 1 s at every size. |
| `TestClientsKeepOrderAndConditionsWhileNodesFail` | Subscribers of ioredis 5 are standalone. | It follows the guide, and still has the `Cluster` of version 6. It omits [a bug of the library](../clients/ioredis_5_shard_subscriber_stops_after_address_outage.md) that the constant slot map makes more frequent, and that no expected-failure test shows. |
| `TestLibrariesFollowAnAddedAndARemovedNode` | node-redis may repeat a command. | The earlier test required no error, which is not promised when a node closes a connection. Only that error permits one repeat, and the exact counts prove that the command was not applied. |
| `TestSessionWriteOutlastsAFailover`, `TestFailedSessionWriteIsAnError` | Deleted with the deadline of 8 s. | They tested a removed rule. Its removal [brought back an exit](../clients/socket_io_server_exits_in_failover.md) of servers without the guide's handler, which two scripts show as expected failures. |
| `TestLoadPerNodeInRegionsOfUnequalSize` | 40 peers instead of 24. | The old limit described one range of slots per node, which [made repairs too slow](../../repair-spread.md). The manual expects peers "in the tens". Ten of 11 seeds have 35, and one has 32. The limit on contacts is unchanged. |
| `TestSilentNodeIsSubstitutedThenLostThenRestored` | Clients may return after 7 s instead of at once. | Clients now follow the replicas, and the substitutes wait 5 s before they release slots. The promise that the node gets its slots back is still checked at once. 11 seeds took 5.3 to 5.4 s, so the limit is now 6 s. |
| `TestGCPercentFollowsLiveHeap` | `GOGC` may be 95 to 100, for a ballast of pointers. | The heap now grows by its scanned size, which is always a little below the live size, so exactly 100 would be wrong. The earlier ballast without pointers is back as a further case, and must give 47 to 50. |
