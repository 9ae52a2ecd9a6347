# Maintenance falls behind a hot shard

Status: open

**Found by** an independent check of resource limits (a model), as a lead, and reproduced in virtual time.

**Symptom.** One shard took 20,000 expiring writes per second for 10 s. It deleted about 7,400 per second, and so needed 27 s more. `ONCE` tokens use the same timers.
Answers stay right, but the shard grows for as long as such a load lasts.

**Cause.** A maintenance entry runs 512 timers, and the next is planned after its commit, here 69 ms later.

**Rejected attempt.** With 8,192 timers per entry, the test passes. That was not kept: a node would hold its apply worker 16 times as long for each entry with cold records, which has
[caused stalls](maintenance-stall.md) and which virtual time cannot measure. It also changes the effect of stored entries. A limit that follows the shard's write rate was not tried.

**Test.** `TestMaintenanceKeepsUpWithExpiringWrites` in `internal/node/services` is expected to fail.
