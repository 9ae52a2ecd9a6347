# A node whose disk stalled on one read never exited

Status: fixed

**Found by** a review of the project's records (a model). It was not seen on real processes.

**Symptom** (reasoned). A read of one shard's large entry never returned, while other reads finished. That replica applied nothing more, and was never repaired, because its node stayed live.

**Cause.** No watchdog covers the workers of large entries, since a slow entry is slow on every replica. That for reads noticed only a disk that completes none.

**Fix.** The store tracks its oldest running read, and the node exits once one has taken 30 s. An entry that only computes for long has no such read. Only Linux on amd64 and arm64 tracks reads.

**Test.** `TestOneStalledReadStopsTheNodeWhileOthersFinish` failed before the fix. It uses a fake store, and no test stalls a single read of a real disk.
