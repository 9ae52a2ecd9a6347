# A planned stop loses the elements of pipelined pops

Status: fixed

**Found by** an independent check of pops (a model), on real processes.

**Symptom.** After SIGTERM, a connection with 40 pipelined `BLPOP` commands got 19 replies, and 23 elements left the list.

**Cause.** A pop that found an element ignored the drain, so the pipeline outlasted the drain's 5 s.

**Fix.** During a drain, a blocking pop replies with null instead of starting. A non-blocking pop starts only in the first 0.5 s: it has no harmless reply, and job queues treat an error from their scripts as a failed job.

**Test.** `TestDrainStartsNoBlockingPop`, which fails without the fix. So does each other test of a drain without its rule: `TestDrainClosesASharedConnectionInsteadOfRefusingItsPop`,
`TestDrainClosesIdleConnectionsAfterThePopsInFlight` and `TestDrainWaitsForTheBlockOfAWatch`.
