# A block of a bulk load was refused for over 10 s

Status: partly fixed

**Found by** the chat benchmark's preload of shards of 3 GB, whose retry was then raised to 2 minutes.

**Symptom.** A node refused one block of 3 MB for longer than 10 s. That was attributed to lagging compactions.

**Cause.** A write waits for admission for at most 0.72 s. If the queue of its shard was longer, each repeat joined its end, and chance decided which attempt was at its head in time.

**Fix.** Waiting connections are ordered by the end of their last write, which neither a refusal by the node nor one by the shard changes. That took three steps, each measured on real processes on a busy machine:

| Step | Connections with blocks of 3 MB | Before | After |
| --- | --- | --- | --- |
| A repeat keeps its position | 30: the most blocks that finished during one | 128 and 121 | 56 and 54 |
| So does one that its shard has refused | The same, with another load script | 56 and 54 | 32 |
| Idle time counts as waiting | 100: a block of a connection that writes every 12 s | 1.7 to 7.5 s | 0.1 to 0.5 s |

A write with an unknown outcome loses its position, because a block that always times out would otherwise hold the head of the queue.

**The original case.** The preload of one shard of 3 GB, with a retry of 10 s, needed no retry. Its longest block took 0.65 s with the benchmark's 11 connections, and 0.86 s with 30 (one run each).
No node logged a write stall. Several such shards at once were not run.

**Cost.** In a flooded shard, the first write of a new connection waits behind all repeats. It looks exactly like that of a loader that reconnects for each block, which could otherwise starve all others.

**Why the rest has no fix.** Each connection of the load waits for one block of every other: with 100 connections, at most 101 finished during one, which took up to 15 s.
By Little's law, the mean wait of N connections that always have a block pending is N divided by the shard's rate, in any order. It exceeds 10 s at some N for every rate, so the benchmark keeps its retry.

**Test.** `TestRepeatedWriteKeepsItsTurnForAdmission`, `TestWriteKeepsItsTurnAfterARefusalByItsShard` and `TestOccasionalWritePrecedesABulkLoad` each failed before its step.
`TestWritesOfABulkLoadTakeAtMostTenSeconds` is expected to fail.
