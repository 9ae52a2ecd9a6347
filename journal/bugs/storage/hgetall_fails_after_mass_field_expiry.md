# HGETALL failed after many fields expired together

Status: fixed

**Found by** the project's own measurements (a model), recorded in [collections.md](../../collections.md).

**Symptom.** After 1,000,000 fields expired at once, `HGETALL` of the one live field exceeded the work limit for 38 s.

**Cause.** The scan listed all expired fields, and was charged for their records until maintenance had purged them.

**Fix.** It merges the fields with their expiries in pages of 1,024, and stops at the last live field. Expired records have their own limit of 512 MiB, about 3
million small fields, which the reference states. Without a limit, one command could occupy a replica for any time.

**Test.** `TestHashIsReadableAfterManyFieldsExpire`, `TestExpiredFieldsDoNotCountAgainstTheWorkLimit`.

**Cost.** Such a command's time follows the expired fields. Logged commands change only in format 4.
