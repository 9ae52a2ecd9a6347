# A backup at a new leader omitted acknowledged writes

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** About 1 in 15 backups under continuous handoffs lacked an acknowledged `HSET`, and exited with 0.

**Cause.** The backup's barrier is a read of all keys with an empty payload. A new leader that holds a lease lets a read run before its unapplied entries if
they cannot change the reply, and an empty payload has no reply to change. The barrier returned the old applied index. It also never waited for an entry with
settings, so an acknowledged restriction could be missing.

**Fix.** A read without a payload waits for every entry that another replica may have applied, of any kind, and takes no conflict test.

**Test.** `TestBackupAtANewLeaderHasEveryAcknowledgedWrite` and `TestBackupAtANewLeaderHasTheAcknowledgedRegions`.

**Failed and rejected attempts.** Only removing the tester fixed the write, but not the restriction: with no overlapping write, the read still counted as
testable and ran at once.

**Cost.** A backup at a new leader waits for one commit. No other read changes.
