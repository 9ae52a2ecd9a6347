# A first write takes over 5 s after an isolation, while another region keeps pausing

Status: open

**Found by** a simulator sweep (a model): seed 8300008985 at `1078411`.

**Symptom.** One of three regions returned from a long isolation while a second paused repeatedly. A write from the first that created a shard had not succeeded 5 s later.

**Cause.** Not established. The catalog's leader, in the third region, had a lease 0.4 s after the isolation ended. The shard's first replica started only after 4.7 s, and won its election 0.4 s later.

**Fix.** None has been attempted.

**Test.** `TestFirstWriteAfterIsolationWithPausingRegion` runs that seed, and is expected to fail. Any change of timing can alter what a seed does: it passed with the
[kept pre-votes](bug-pausing_catalog_leader_delays_first_write.md), although neither election above was slow. A fix therefore needs a scripted schedule.
