# XREADGROUP built replies of 23 MB

Status: fixed

**Found by** an independent check of commands (a model), on real processes.

**Symptom.** A block that named one stream about a million times with the id `0` exceeded the limit of 8 MiB.

**Cause.** Only entries were checked against the limit, and an empty history cost no work.

**Fix.** Version 6 checks the limit and charges for each stream.

**Test.** `TestEmptyHistoriesCountTowardTheReplyLimit`.
