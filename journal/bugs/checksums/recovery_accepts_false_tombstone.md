# A recovery accepted a tombstone that no entry explains

Status: fixed

**Found by** an independent check of the recovery fixes (a model), on real processes.

**Symptom.** Damage turned a record of the only surviving voter into a tombstone. An intact reader had the key, but lacked a later write. `shard recover` exited with 0, and the key was lost.

**Cause.** The [comparison before a recovery](move_gives_damaged_replica_second_vote.md) accepted every tombstone of the newer source, even one from before the last entry that both copies have.

**Fix.** Such a tombstone is a difference. Copies and sweeps keep the index of the deletion, so an intact replica has none for a key that existed at that entry.

**Test.** The case `tombstone` of `TestRecoveryFindsDamageOfTheNewestReplica`.

**Cost.** None.
