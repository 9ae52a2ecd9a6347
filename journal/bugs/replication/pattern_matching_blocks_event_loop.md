# Pattern matching blocked the event loop

Status: fixed

**Found by.** An independent check of overload (a model).

**Symptom.** With 20,000 patterns in one shard, a pipeline of 4,000 `PUBLISH` commands stopped other shards for 13 to 15 s.

**Cause.** Each message was matched against all patterns of its shard, and nothing bounded the queries in one iteration of the loop.

**Fix.** Patterns are indexed by their literal prefix. Queries share a work budget per iteration, shards with a backlog run round-robin, and a query that has waited for 900 ms gets `UNAVAILABLE`. `PUBSUB NUMSUB` matches no patterns.

**Test.** `TestPatternMatchingYieldsToOtherShardsAndExpires`. `TestPatternIndexAgreesWithMatchGlob` compares the index with a linear search.

**Cost.** A long pipeline against thousands of patterns without distinct prefixes is partly refused. A lookup searches a B-tree instead of a hash table (not measured).
