# A write flood starved maintenance

Status: fixed

**Found by** the developer of maintenance pacing (a model), as a lead from [another bug](../replication/delay_step_stops_busy_shard.md). It was reproduced in virtual time.

**Symptom.** One shard got keys that expire after 100 ms, at five times its link's capacity. Their number grew steadily: after 30 s, 7,600 of 17,000 remained. Answers stayed right.

**Cause.** Maintenance entries queued behind clients' writes, and were refused with them once the oldest had waited 500 ms. Each refusal cost a second, and reset the number of entries to one.

**Fix.** Maintenance entries go ahead of clients' queued writes, and the queue's limits do not refuse them. They still need the write window. Their number follows the logged writes
instead of all attempts. The same load keeps under 400 keys. Expired `ONCE` tokens use the same entries, and were not tested separately.

**Test.** `TestWriteFloodDoesNotStarveMaintenance` failed before the fix.

**Cost.** 0.5% fewer writes of that flood succeed.
