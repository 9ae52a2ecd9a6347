# The guide's recipe for large documents exceeds the work limit from about 16 MiB

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** For a snapshot of 20 chunks of 1 MiB, the last 8 `EXPIRE` commands of the guide's block reached the work limit, so those chunks stayed forever.

**Cause.** A string's expiry is in the record of its value, so `PERSIST` and `EXPIRE` each cost twice the chunk's size.

**Fix.** The recipe stores the chunks as fields of one hash, whose expiry has a constant cost. The limits page states the cost for strings.

**Test.** `TestSnapshotRecipeHasConstantCost`.
