# R16: a new node with the default cache stalls replies

Status: open

**Found by** the project's own process tests (a model), recorded in [process-tests.md](process-tests.md).

**Symptom.** On a busy virtual machine, an added node answered its first writes up to 4 s late.

**Cause.** Suspected, and never profiled: the record cache's index uses huge pages, so nearly every early key faults in 2 MiB on the apply worker.

**Test.** None, because it did not show. In two runs, three new nodes with caches of 16 GB answered ten `MSET`s of 500 new keys within 0.05 s each, against 0.03 s with 64 MiB.
The machine had 32 cores, a load average of about 50, and huge pages on `madvise`. Its host had probably backed the memory already.
In the first 2 s of one black-box run with default caches, three requests in one region timed out without a fault. That was not traced, and may be this bug.
The original case is six concurrent clusters of `go test ./test/clients -run TestLibrariesFollowAnAddedAndARemovedNode`, without `SmallCacheFlag` on the added node.

**Fix.** None has been attempted. Faulting the index in at startup is the obvious candidate.

**Workaround.** Use a smaller `--cache-mib`.
