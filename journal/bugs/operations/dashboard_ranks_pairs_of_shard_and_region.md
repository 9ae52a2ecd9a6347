# The dashboard's busiest shards omitted one that every region reads

Status: fixed

**Found by** an independent check of the dashboard (a model), in a browser.

**Symptom.** A shard with 1,000 reads in each of six regions was missing from a list of shards with 1,200 to 1,550. "Most writes" had the same fault, and "Reads over 10 ms" did not say that it has three rows per region.

**Cause.** The page ranked pairs of a shard and a region.

**Fix.** `rankShardTotals` sums by shard, and the title of the slow reads states its limit.

**Limit.** A region reports only its top eight, so a sum is a lower bound.

**Cost.** None.

**Test.** `checkRankingsSumRegions`, in the browser of `TestSlowReadsAndCutLink`.
