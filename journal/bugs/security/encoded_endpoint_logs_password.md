# The audit log had the password of a percent-encoded endpoint

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** A backup to a URL with `endpoint=http%3A%2F%2Fuser%3APASSWORD%40host` was refused, but its audit record had the password.

**Cause.** The redaction matched only literal credentials.

**Fix.** A record omits the whole query of a URL if that has percent-encoding.

**Test.** `TestAuditRecordsOmitSecrets`.
