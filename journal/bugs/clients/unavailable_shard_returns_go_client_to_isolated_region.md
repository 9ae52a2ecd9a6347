# An unavailable shard sent the Go client back to an isolated region

Status: fixed

**Found by** an independent check of the later fixes (a model).

**Symptom.** Half of the writes to a healthy shard failed.

**Cause.** A probe that no region could answer reset the preferred region. No release had this bug.

**Fix.** Such a probe keeps the previous result, unless that came from the same key.

**Test.** `TestUnavailableShardSendsNoCommandBackToAnIsolatedRegion`.

**Cost.** None.
