# A quiet ioredis client's write survived a pause

Status: fixed

**Found by** an independent check of the fixes for cluster clients (a model).

**Symptom.** After a pause of 1.45 s, the earlier of two acknowledged writes won.

**Cause.** The limit of 1 s applied only to a connection with 24 or more requests.

**Fix.** It applies to every connection that is taken for an ioredis `Cluster`.

**Test.** `TestShortPauseAffectsAnIoredisClusterWithFewRequests`.

**Cost.** None.
