# `status` omitted a removed node that stayed for its archive

Status: fixed

**Found by** a review of the code (a model).

**Symptom.** A node was removed while it was down. After its start it kept running for an archive or a possibly last copy, but nothing told the operator to keep
its disk.

**Cause.** A removed node was listed only while it had orphans.

**Fix.** Its join requests also count its copies and archives, and `status` reports it as `node_not_admitted` with that cause.

**Test.** `TestRemovedNodeWithArchiveIsReported`.

**Cost.** One field in a join request.
