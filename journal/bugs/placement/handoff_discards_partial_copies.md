# A handoff discarded partial copies

Status: fixed

**Found by** an independent check of placement (a model).

**Symptom.** When a shard's leader restarted during a forecast copy, the target sometimes deleted its partial copy and began again.

**Cause.** A former leader withdraws its requests, and its successor repeats them a little later. In between, the copy counted as retained, and was evicted beyond `retained_share`.

**Fix.** For a minute after a withdrawal, `retained_share` does not evict the copy. A lack of disk space and `max_copies` still do.

**Test.** `TestPartialCopyOutlastsAChangeOfTheLeader` failed before the fix.

**Cost** (reasoned). A copy that nobody needs stays a minute longer.
