# A block of a bulk load was refused for over 10 s

Status: partly fixed

**Found by** the chat benchmark's preload of shards of 3 GB, whose retry was then raised to 2 minutes.

**Symptom.** A node refused one block of 3 MB for longer than 10 s. That was attributed to lagging compactions.

**Cause.** A write waits for admission for at most 0.72 s. If the queue of its shard was longer, each repeat joined its end, and chance decided which attempt was at its head in time.
In a run of 891 MB the store logged no write stall, and the shard never paused for over 0.9 s. No run has repeated the 3 GB, so compactions may add to that.

**Fix.** A connection keeps its position in that queue until one of its writes is admitted. With 30 connections that repeat blocks of 3 MB on real processes, on a busy machine:

| Three runs of 20 s each | Before | After |
| --- | --- | --- |
| Longest block | 11, 24 and 16 s | 13, 12 and 10 s |
| Most other blocks that finished during one (two runs) | 128 and 121 | 56 and 54 |
| Finished blocks | 205, 133 and 167 | 142, 127 and 119 |

**Cost.** The last row may show a lower throughput, but the machine's load varied from 57 to 95. In a flooded shard, a first attempt now waits behind all repeats.

**Refusals by the shard.** A write that was admitted, and then refused by its shard, at first waited for a second round. It now gets its position back.
A write with an unknown outcome does not, because a block that always times out would otherwise hold the head of the queue.

**Limit.** A round takes as long as one write of every connection, since the shard applies one at a time. No order shortens that for all of them, so the benchmark keeps its retry.

**Test.** `TestRepeatedWriteKeepsItsTurnForAdmission` and `TestWriteKeepsItsTurnAfterARefusalByItsShard` each failed before its fix. No test shows the remaining wait.
