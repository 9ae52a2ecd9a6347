# An acknowledged `ACL SETUSER name off` was lost

Status: fixed

**Found by** an independent check of the clients (a model). It needed no fault.

**Symptom.** After `off` and `on` at one node, `off` at another got `OK`, and the user stayed on. Settings and other edits of the cluster state had the same flaw.

**Cause.** A compare-and-set counted as stored if the catalog had the same bytes at that version. A node that had missed both changes derived the bytes of the first.

**Fix.** Equal bytes count only while they are the newest version. Otherwise the edit is made again.

**Cost.** None.

**Test.** `TestChangeThatEqualsAMissedOneIsApplied`.
