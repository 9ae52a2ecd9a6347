# A leased cache repeated its Release to a removed replica

Status: fixed

- **Found by** a simulator sweep (a model): seed 7200001185 at `5d579031` with `5e8ba5ee`.
- **Symptom.** An idle shard never became silent, because a cache repeated a Release for as long as its subscription lasted. Nothing was lost, and no reply was wrong.
- **Cause.** A holder repeats a Release until it is acknowledged. A host acknowledged for an absent replica only if the sender was a replica: `dispatchFromCache` discarded the Release of a cache.
- **Fix.** The host answers both with `refuseGrants`. Leases are unaffected: the cache discards the grant before it sends the Release, and the acknowledgement only ends the repetition.
- **Test.** `TestReleaseToAbsentReplicaIsAcknowledged`, whose case for a cache failed before the fix.
