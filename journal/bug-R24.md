# R24: HGETALL fails after many fields expire together

Status: open

**Found by** the project's own measurements (a model), recorded in [collections.md](collections.md).

**Symptom.** After 1,000,000 fields expired at once, `HGETALL` of the one live field exceeded the work limit for 38 s.

**Cause.** The scan is charged for expired records until maintenance has purged them.

**Test.** `TestHashIsReadableAfterManyFieldsExpire` in `test/protocol` is expected to fail. With values of 16 kB, 5,000 fields suffice.

**Fix.** None has been attempted.

**Workaround.** Read by name with `HGET` or `HMGET`, or spread the expiry times.
