# Recovery preferred an uncommitted log to a committed copy

Status: fixed

**Found by.** An independent check of recovery (a model), on real processes.

**Symptom.** A deposed leader's log ended at index 107, and a retained copy with a later acknowledged write at index 14. `shard recover` and
`backup --salvage` used the log, and the recovery deleted the copy.

**Cause.** A copy stored no term, so `findNewest` compared only its index with the log's. `sunkv recover` and the catalog's recovery call
the same function.

**Fix.** Chunks and copies carry the term. Sources rank by term and then by index, and a copy also wins over any shorter log of its term
epoch. A copy from before data format 4 wins unless the log is committed up to its index. Reading the code showed two related faults, both
fixed. The source was selected only before the fence, so the newer log of a voter that returned meanwhile was deleted. A replica counted as
incomplete if the end of its load was logged but not applied.

**Test.** `TestRecoveryPrefersCommittedCopyToLongerLogOfEarlierTerm`, `TestRecoveryUsesVoterThatReturnsDuringFence` and
`TestRecoveryUsesReplicaWithUnappliedEndOfLoad`.

**Cost.** Two more fields in each chunk and each copy's cursor. A recovery queries all nodes once more, which takes 2 s if one is silent
(reasoned).

A later check suspected, and `TestRecoveryWaitsForNewestReplicaToMergeItsCatchUp` confirmed, that a replica did not count while it merged a catch-up. If it
is the newest source, recovery and salvage now fail with a retryable error until the merge ends.
