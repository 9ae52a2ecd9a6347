# Maintenance fell behind a hot shard

Status: fixed

**Found by** an independent check of resource limits (a model), as a lead, and reproduced in virtual time.

**Symptom.** One shard took 20,000 expiring writes per second for 10 s. It deleted about 7,400 per second, and so needed 27 s more. `ONCE` tokens use the same timers.
Answers stayed right, but the shard grew for as long as such a load lasted.

**Cause.** A maintenance entry runs 512 timers, and the next was planned after its commit, here 69 ms later.

**Fix.** A shard with a backlog proposes one further entry for every 512 writes and written keys since its last plan, within a [limit for the node](../disk-space/maintenance_bursts_fill_disk.md). The effect of an entry is unchanged.

**Rejected attempt.** With 8,192 timers per entry, the test passed. But any mass expiry would then hold the apply worker 16 times as long, which has
[caused stalls](../../maintenance-stall.md).

**Test.** `TestMaintenanceKeepsUpWithExpiringWrites` failed before the fix.

**Cost.** Reasoned: a hot shard's maintenance takes more of the apply worker, in proportion to its writes. An idle shard's is unchanged.
