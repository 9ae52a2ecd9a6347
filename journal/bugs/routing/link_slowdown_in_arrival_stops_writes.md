# A link that slowed down during an arrival stopped the writes of the arriving region

Status: fixed

**Found by** an independent check of the core (a model), on real processes.

**Symptom.** Frankfurt began to use 2,000 shards of tokyo, and the link between the two then fell from 1.5 to 0.5 Mbit/s. Every write of frankfurt failed for 15 to 25 s, although all other links were free.

**Cause.** The replies waited in the queue that the arrival had left on the replication connection. The router looked for a relay only from a heartbeat round trip of 750 ms, and heartbeats have their own connection.

**Fix.** When a write or a probe of the leader times out, the router measures that connection with the echoes of its batches. From a queue of 750 ms it treats the link as slow, and takes a relay that answers much faster.
It returns to the link 3 s after the queue is below 250 ms. A node that has itself queued 256 KiB for the leader does not relay, since that would only move its flood to other links.

**Result.** In two runs on real processes, the third slowest of 21 repeated writes took 1.6 and 2.3 s, against 14 to 31 s. In one of them, 41 of frankfurt's 148 writes in the first 15 s still failed once.

**Not changed.** Copies on demand keep their floor of the link while that queue drains.

**Test.** `TestWritesBypassAQueueThatHeartbeatsMiss` failed before the fix.

**Cost.** Reasoned: a timeout can cause an echo request, and a slow link up to five relayed probes per search.
