# The guide's recipe for large documents exceeds the work limit from about 16 MiB

Status: open

**Found by** an independent check of the clients (a model). Its figures and line numbers are of 44e360f7. No fix has been attempted.

- **Trigger:** "Large documents" in docs/guide/modeling.md, for the second snapshot of a document with 20 chunks of 1 MiB.
- **Symptom:** the block switches to the new snapshot, and its last 8 `EXPIRE` commands get the work-limit error. Those old chunks stay forever, and the block cannot be repeated, since its `REQUIRE` is now false.
  By the same arithmetic, from 32 chunks on the `HSET` fails, so no snapshot is ever saved, and each attempt leaves 32 MiB without an expiry.
- **Cause:** a string's expiry is in the record of its value. `runPersist` (internal/redis/command/keys.go:186) and `updateExpiry` (keyspace.go:109) read and rewrite that record, so a chunk costs 2 MiB of the 64 MiB.
- **Repeated:** 3 of 3. Control (8 chunks): exit 0.
- **Same mistake (by reading):** `DEL` and `EXISTS` of 64 strings of 1 MiB. Each `EXPIRE` of a large string also writes its value to disk again on every replica.
- **Untried fix:** in the recipe, store the chunks as fields of one hash, whose `PERSIST` and `EXPIRE` are constant. In limits.md, say that these commands cost a string's size.

**Test.** `test/knownbugs/testdata/slow/snapshot_recipe_exceeds_work_limit.py`.
