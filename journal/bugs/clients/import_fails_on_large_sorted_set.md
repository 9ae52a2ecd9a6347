# A large sorted set could not be imported

Status: fixed

**Found by** an independent check of the clients (a model).

**Symptom.** 200,000 members of 36 bytes passed `--check`, and every import failed at the work limit.

**Cause.** That of [the partial hash](import_leaves_partial_hash.md).

**Fix.** The same.

**Test.** `TestCollectionsBeyondTheWorkLimitOfABlock`.

**Cost.** The refused commands of a block are sent again.
