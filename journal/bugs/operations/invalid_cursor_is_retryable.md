# An invalid cursor got status 503

Status: fixed

**Found by** a review of the code (a model).

**Symptom.** `GET /v1/shards` answered 503, which means "retry", to a cursor that named no record shard.

**Cause.** The catalog's error had no class.

**Fix.** It is an invalid request, with status 400.

**Test.** `TestCursorOutsideCatalogIsInvalid`.

**Cost.** None.
