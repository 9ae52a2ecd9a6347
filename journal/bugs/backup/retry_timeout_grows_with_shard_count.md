# With an unresponsive store, a job took one timeout per shard

Status: fixed

**Found by** an independent check of the operator's tools (a model), on real processes.

**Symptom.** A check of 400 shards with `--retry-timeout 5s` still ran after 135 s, and would have taken about 13 minutes. Each abandoned call to a directory also kept a thread.

**Cause.** A job tests its retry timeout after each round over all shards, and each shard waited for one of 16 slots, and then for its own timeout.

**Fix.** Each node has a circuit breaker per destination. After 16 slow failures without a response, reads and writes of objects fail within a second, while one read at a time probes the store. Any response closes it.

**Rejected.** Ending a round at the retry timeout. That would omit the available shards behind many unavailable ones, and abort a long transfer that makes progress.

**Limits** (reasoned). A store that answers reads and blocks only writes closes the breaker each time, so its shards still take a timeout each.

**Test.** `TestCallsToAnUnresponsiveStoreTakeNoTimeoutEach` fails with a breaker that never opens.
