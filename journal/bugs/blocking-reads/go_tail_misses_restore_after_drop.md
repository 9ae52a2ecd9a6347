# A tail from the cursor of a dropped shard missed its restore

Status: fixed

**Found by** an independent check of stream histories (a model), on real processes. No release had the bug.

**Symptom.** An application reacted to a drop before the restore had begun. It loaded an empty state, got the cursor `0-0@0`, and kept that state after the restore.

**Cause.** The tail adopted any history while its own was 0, also if that came from a cursor.

**Fix.** A tail from a cursor adopts none. That costs one reload when a shard is created after `FindStreamEnd`. `TestStreamReadersGetAnErrorAfterAReplacement` had required the former behavior, and now requires the error.
