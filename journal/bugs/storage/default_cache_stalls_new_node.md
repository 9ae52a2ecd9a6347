# A new node with the default cache stalled replies

Status: fixed

**Found by** the project's own process tests (a model), recorded in [process-tests.md](../../process-tests.md).

**Symptom.** On a busy virtual machine, an added node answered its first writes up to 4 s late.

**Cause.** The record cache's index used huge pages, so nearly every early key faulted in 2 MiB on the apply worker: 100 keys made 77 MiB of an index resident.
The stall itself was never profiled. It needs memory that the host has not backed yet, and did not show again, even before the fix.

**Fix.** The index starts on small pages. Once most of them are resident, a background goroutine collapses them into huge pages.

**Test.** `TestEarlyKeysFaultInOneSmallIndexPageEach` failed before the fix. The added node of `TestLibrariesFollowAnAddedAndARemovedNode` has the default cache
again. That test also passed in three concurrent runs with default caches on all nodes, at a load average of 90 on 32 cores. The other functional tests keep 64
MiB, because many clusters share one machine.

**Cost.** Reasoned: until the collapse, lookups have more TLB misses. Before Linux 6.1, the kernel collapses the pages over minutes. Throughput was not
measured.
