# A first write took over 5 s after an isolation, while another region kept pausing

Status: fixed

**Found by** a simulator sweep (a model): seed 8300008985 at `1078411`.

**Symptom.** One of three regions returned from a long isolation while a second paused repeatedly. A write from the first that created a shard had not succeeded 5 s later.

**Cause.** The catalog's commit had to wait 1.8 s for the read lease of a pausing node. The router's call timed out just before, and was repeated after a round of probes.
When the catalog answered, another round was waiting for a pausing node. Only probes that carry the shard's first configuration start its replicas, and those waited 0.4 s for that round.

**Fix.** The catalog's answer ends a round that began without a route.

**Tests.** `TestCreatedShardStartsWithoutWaitingForEarlierProbes` is a scripted schedule, and failed before the fix. `TestFirstWriteAfterIsolationWithPausingRegion` runs the seed,
which passes at `3cad167` with this fix alone.

**Cost.** None is known. The round before the repeated call remains, and took 0.7 s in that seed.
