# A missing key hid a failed write of its pipeline

Status: fixed

**Found by** an independent reading of the clients (a model), and shown against a server whose store refuses one shard.

**Symptom.** A pipeline read a missing key, and a later write failed. `Pipelined` and `Exec` returned `redis.Nil`, which callers treat as success. Only the write's own command had its error.

**Cause.** The client returned the first error of any command, and go-redis represents a null reply as an error.

**Fix.** A pipeline or block returns `redis.Nil` only if no command has another error.

**Test.** `TestMissingKeyHidesNoFailedWriteOfPipeline`.

**Cost.** Unlike in go-redis, the returned error is not always that of the first command with one.
