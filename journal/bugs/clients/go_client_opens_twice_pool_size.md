# The Go client opened twice `PoolSize` connections

Status: fixed

**Found by** an independent check of the Go client (a model).

**Symptom.** `PoolSize` 16 gave 32 connections.

**Cause.** go-redis has a second pool for pipelines, and every write is one.

**Fix.** That pool is disabled.

**Test.** `TestReadsAndWritesShareTheConnections`.

**Cost.** None.
