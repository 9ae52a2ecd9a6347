# A flood hid the leader of a quiet shard

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** On links of 3 Mbit/s, eight shards got pipelines of 50 kB values. A quiet shard of the same leader refused every write from another region with
`TRYAGAIN`.

**Cause.** The smallest write window was 256 KiB per shard and twice that per node, which is 1.4 s of that link. Probes timed out behind it.

**Fix.** The smallest window is 32 KiB. The catalog's shards are exempt from the node's window, because with a smaller one a flood stopped all creations.

**Test.** `TestFloodOnSlowLinksLeavesQuietShardWritable` failed before the fix.

**Cost.** Reasoned: if `link_mbit_s` is below about 20 and below the real capacity, pipelined writes are slower.
