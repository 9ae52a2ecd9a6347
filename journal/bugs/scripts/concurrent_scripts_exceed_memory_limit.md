# Scripts within their memory limit took all voters above the node's limit

Status: fixed

**Found by** an independent check of scripts (a model), on real processes.

**Symptom.** 32 shards with scripts of 62 MiB took each node with a limit of 1 GiB to 1.2 GiB.

**Cause.** 16 workers ran scripts at once, whatever the node's memory.

**Fix.** A run above a sixty-fourth of the node's limit waits for one of the permits, of which a node has one per 512 MiB. The same load now reaches 389 MiB. Large scripts of different shards can wait for each other. [The first threshold was too low](script_permit_stalls_reads_of_other_shards.md).

**Test.** `TestOnlyLargeWorkNeedsAMemoryPermit`.
