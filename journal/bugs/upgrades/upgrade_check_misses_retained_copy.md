# Deleted keys return from a retained copy after the upgrade

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** A reader that [50749f6 had damaged](upgrade_resurrects_deleted_keys.md) became a retained copy. After the upgrade, `shard check` passed. When
the copy became a reader again, it returned 40 deleted keys.

**Cause.** A check compares only members, and a source that never had format 2 sent only its changes.

**Fix.** A copy from before data format 4, which has no term, is replaced whole when a move first needs it. Until then it remains a source for recovery.

**Test.** `TestCopyFromBeforeFormat4IsReplacedWhole` fails without the fix. The states of the staging tests now have the term 1, like real ones.

**Cost.** After the upgrade, the first move to each retained copy transfers the whole shard (reasoned).
