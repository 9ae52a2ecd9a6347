# Large pops in two shards throttled the small pops of a third

Status: fixed

**Found by** an independent check of the fixes of pops (a model).

**Symptom.** Beside pops of 1 MB in two shards, 153 of 521 pops of 10 bytes in a third got `UNAVAILABLE`. No release had this.

**Cause.** Once the node's window of pops was full, each shard could have only one pop in flight, whatever its size.

**Fix.** Each shard may have 256 KiB of expected results in flight.

**Test.** `TestLargePopsOfOtherShardsDelayNoSmallPops`.

**Cost.** The node's window can be exceeded by that much per shard.

**The same mistake.** With that fix, 40 of 880 small pops got "the shard's replica is overloaded" in one run of four. A leader refused all pops of a node while 16 MiB of results were queued for it, which has that error.
It now spares the shards without large results: `TestResultBacklogOfOneShardRefusesNoSmallPopOfAnother`.
