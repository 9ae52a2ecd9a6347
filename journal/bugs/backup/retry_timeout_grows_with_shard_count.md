# With an unresponsive store, a job took one timeout per shard

Status: partly fixed

**Found by** an independent check of the operator's tools (a model), on real processes.

**Symptom.** A check of 400 shards with `--retry-timeout 5s` still ran after 135 s, and would have taken about 13 minutes. Each abandoned call to a directory also kept a thread.

**Cause.** A job tests its retry timeout after each round over all shards, and each shard waited for one of 16 slots, and then for its own timeout.

**Fix.** Each node has a circuit breaker per destination. After 16 slow failures without a response, reads and writes of objects fail within a second, while one read at a time probes a key without an object. Any response closes it.

**Rejected.** Ending a round at the retry timeout. That would omit the available shards behind many unavailable ones, and abort a long transfer that makes progress.

**Failed attempt.** The probe first read the caller's own key, and that check of 400 blocked objects ended after 125 s. But an independent check of the fix (a model) made the 400 largest of 500 layers fail, and only 11 of the 100 others were read.
Each round starts with the largest shards, so the probe always took a failing key.

**Still open.** If the store answers the probe, and blocks only some objects or only writes, each such shard still takes a timeout. That includes the original check, which blocked only the layers, and a backup that [reads blocked layers](r41_complete_backup_cannot_be_restored.md) before it saves their shards in full.
Only its own read shows whether an object is readable, so a job cannot both end earlier and process all other shards.

**Test.** `TestCallsToAnUnresponsiveStoreTakeNoTimeoutEach` fails with a breaker that never opens. `TestUnresponsiveObjectsFailNoReadOfAnother` fails with the first probe, and shows the rest as an expected failure.
