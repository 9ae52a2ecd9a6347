# One block for a missing shard stopped a node for 30 s

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** During a block of `ZADD XX` with 512,000 subnormal scores, writes to other shards got no reply.

**Cause.** The router ran requests for a missing shard on the event loop, and writes repeatedly. Parsing a subnormal score takes about 15 µs, and did not count
as work.

**Fix.** Each request runs once on the empty shard, and on a worker if the waiting payloads exceed 2 KiB. In format 4, subnormal scores and those with excess
digits count as work by their exponent.

**Test.** `TestLargeRequestsForAMissingShardRunOnAWorker`, `TestSlowScoresCountAgainstTheWorkLimit`.

**Cost.** A request holds at most about 3,500 subnormal scores. A large first write waits for a worker (not measured).
