# One later write fails part of a forwarded pipeline on a slow link

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** At 5 Mbit/s, about 80 of 420 pipelined writes of 1 kB got `UNAVAILABLE` when another connection wrote 0.3 s later. Refusals begin at 350 writes,
and at 50749f6 above 450.

**Cause.** The window that [lets shards be created in a flood](write_flood_starves_creation.md) keeps more writes unsent, and any younger write makes `shedWrites` fail
those that have waited 550 ms.

**Fix.** They are shed that early only if over a quarter of the shard's pending writes are younger. That always holds under a steady load, since no write is pending for longer than 1.8 s.

**Test.** `TestLaterWritesFailNoForwardedPipeline` had 135 refusals before the fix. The original script passed three times.

**Cost** (reasoned). A few writes behind a long pipeline can wait up to 0.6 s longer.
