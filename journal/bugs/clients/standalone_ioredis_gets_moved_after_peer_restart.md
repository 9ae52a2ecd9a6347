# A standalone ioredis client got MOVED after another node's restart

Status: fixed

**Found by** an independent check for regressions (a model).

**Symptom.** A `GET` got `MOVED`, and its shard `UNAVAILABLE` for 3 s.

**Cause.** Requests for the slots that the node served as a substitute counted as evidence of a `Cluster`.

**Fix.** Only slots of the client's assumed map count, and only while another node has slots too.

**Test.** `TestSubstituteDoesNotMistakeStandaloneIoredisForACluster`.

**Cost.** None.
