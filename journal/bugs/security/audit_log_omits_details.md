# The audit log omitted cross-origin requests, and parts of shard names

Status: fixed

**Found by** an independent check of access and residency (a model).

**Symptom.** An admin request from another origin got 403 without a record, even with the right password. A record lost the rest of a name after `key=`.

**Cause.** The check of the origin preceded the audit, and the pattern for secret parameters matched anywhere.

**Fix.** Such a request has an `admin_denied` record. The pattern matches only after `?` or `&`. Text between `://` and `@` is still omitted, because a secret key can contain slashes.

**Test.** `TestAccessControlOnSecuredCluster` and `TestAuditRecordsOmitSecrets`.
