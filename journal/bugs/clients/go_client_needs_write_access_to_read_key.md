# The Go client refused a block whose first key was read-only

Status: fixed

**Found by** an independent check of the clients (a model).

**Symptom.** A block with a condition on a read-only key got `NOPERM`.

**Cause.** `ONCE` used the block's first key, and needs write access to it.

**Fix.** It uses the first key of a write.

**Test.** `TestBlockMayStartWithAReadOnlyKey`.

**Cost.** None.

**Limits.** A block whose only write is a script without keys still uses its first key, or the empty key.
