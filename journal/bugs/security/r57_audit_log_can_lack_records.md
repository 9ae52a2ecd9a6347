# The audit log can lack records, and its admin user is unverified

Status: documented limit

**Found by** a review of the manual's limits (a model).

**Symptom.** A node drops records while its log output blocks. The `user` of an admin request is any name that the caller sends.

**Cause.** A blocked log must not stop the node, and all operators share one admin password. [Access](../../../docs/operations/access.md#audit-log) states both.

**Fix.** None has been attempted. It needs two new features: a durable audit store, and credentials for each operator.

**Test.** None, since no promise is broken.
