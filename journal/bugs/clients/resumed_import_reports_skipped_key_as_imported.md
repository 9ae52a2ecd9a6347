# A resumed import counted a skipped key as imported

Status: fixed

**Found by** an independent check of the clients (a model).

**Symptom.** The final result had 30,001 imported and no skipped keys, and the shard had 30,000.

**Cause.** A range is stored by its first and last key, so it covered the skipped keys between them.

**Fix.** The checkpoint lists skipped keys, and each run checks those again.

**Test.** `TestResumedImportChecksASkippedKeyAgain`.

**Cost.** None.
