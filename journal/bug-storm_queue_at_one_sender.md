# A slight overload of a link was found late

Status: partly fixed

**Found by** the developer of [the staging storm tests](staging-storm.md) (a model). It is a part of R31.

**Symptom.** `TestStormFindsAQueueAtOneSender` failed on 10 of the seeds 1 to 100, with a write p99 of 150 to 250 ms against 117 ms. The test is deterministic for one seed,
but any change to the messages is like a new seed.

**Cause.** Three congestions at one rate set the link's ceiling. Two things restarted that count: the delivered rates differed by 3% to 5%, and the third congestion often showed no overload,
because the first two had lowered the offered rate. The estimate then grew into the queue every 3 s.

**Fix.** The rates may differ by 6%, and the third congestion needs no overload if its rate agrees. Of the seeds 1 to 300, only 277 still fails (`-storm.seed 277`).
`TestStormToleratesProcessPauses` passes on the seeds 1 to 100, as before.

**Test.** `TestRepeatedCongestionAtSimilarRatesSetsTheCeiling` failed before the fix.

**Failed attempt.** A tolerance of 6% or 8% alone left 12 of 300 seeds failing.

**Cost** (reasoned). Delays with another cause can set a false ceiling slightly more easily.
