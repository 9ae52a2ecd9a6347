# The simulator took a dry run for a log entry

Status: fixed

**Found by** a simulator sweep (a model), before any release.

**Symptom.** About one seed in eight reported a stale read of a hot key, although the reply was current.

**Cause.** Dry runs had just been given distinct, large indexes. The oracle recorded one as the last applied entry, and ignored all real ones after it.

**Fix.** It ignores transactions without a shard id.

**Test.** `TestSeeds`.
