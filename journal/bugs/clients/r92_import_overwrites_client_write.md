# An import overwrites a client's acknowledged write

Status: fixed

**Found by** a review of the documented limits (a model).

**Symptom.** A client that was admitted before the import ended lost its write of any key that was copied later. A resumed import also rewrote the keys that had been in flight.

**Cause.** Only the start of a run checked that a shard was empty, and each key's block began with `DEL`.

**Fix.** Each key's block has `REQUIRE key ABSENT` instead, and the import fails at such a key. `--replace` overwrites keys only in the shards that had keys at its start. Each block also stores a receipt in its shard, so a resumed run skips exactly the committed keys.
A client's `DEL` of a key that is not imported yet leaves no trace, so that key still arrives.

**Cost.** One more field per block, and a read and a write per shard at the end.

**Test.** `TestImportDoesNotOverwriteAClientsWrite`, `TestResumedImportKeepsChangesOfKeysThatWereInFlight`.
