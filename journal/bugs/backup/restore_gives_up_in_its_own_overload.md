# A restore from a file gave up in an overload that it had caused

Status: fixed

**Found by** the project's memory test of restores, once its nodes really had a limit of 1 GiB.

**Symptom.** On a machine with a load of 80 to 130, two of four restores of 32 values of 4 MiB exited with 1. In the one whose output was kept, two shards got "the shard's replica is overloaded" from the catalog.

**Cause.** Sixteen uploads stalled the stores, and the command made only four attempts, half a second apart.

**Fix.** After the parallel uploads, it repeats each temporary failure alone, until one fails again. An unavailable cluster therefore costs only four more attempts. The stalls themselves remain.

**Test.** `TestRestoreRepeatsATemporaryFailureAfterTheParallelUploads`, which fails without the fix.
