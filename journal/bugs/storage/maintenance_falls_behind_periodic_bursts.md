# Maintenance fell behind periodic bursts of writes

Status: fixed

**Found by** a review of [the estimate from proposed writes](maintenance_falls_behind_collections.md) (a model), and reproduced in virtual time.

**Symptom.** One shard took 600 expiring sets of 100 members every 2 s. It grew by about 3 MB with each burst. Answers stayed right.

**Cause.** The number of maintenance entries followed only the writes since the last plan, and there were none when the data expired. Nothing corrected an estimate that was too low.

**Fix.** While a shard with a backlog stores more than its smallest size since that backlog began, each plan asks for one more entry than the last, whichever commands
caused the growth. The node's limits by disk space and duration still apply. The same load now stays below 5 MB.

**Test.** `TestMaintenanceKeepsUpWithPeriodicBursts` failed before the fix.

**Cost.** Reasoned: a shard that gains permanent data during a mass expiry also gets further entries, until it has deleted as many bytes.
