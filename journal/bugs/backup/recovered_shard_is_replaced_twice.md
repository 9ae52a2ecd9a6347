# After a recovery, the same replacement ran a second time

Status: fixed

**Found by** an independent check of recoveries (a model).

**Symptom.** Repeating `restore --replace` without `--again` took the shard back to the backup once more.

**Cause.** The command recognizes its result by the shard's replaced id and origin, and a recovery kept neither.

**Fix.** The successor of a recovery inherits both, in fields of their own.

**Test.** `TestRecoveredShardIsNotReplacedTwice`.
