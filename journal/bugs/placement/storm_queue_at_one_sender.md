# A slight overload of a link was found late

Status: fixed

**Found by** the developer of [the staging storm tests](../../staging-storm.md) (a model). It is a part of R31.

**Symptom.** `TestStormFindsAQueueAtOneSender` failed on 10 of the seeds 1 to 100, with a write p99 of 150 to 250 ms against 117 ms. The test is deterministic
for one seed, but any change to the messages is like a new seed.

**Cause.** Three congestions at one rate set the link's ceiling. Three things restarted that count: delivered rates that differed by 3% to 5%, a congestion that
showed no overload because the windows had already lowered the offered rate, and one whose rate was unsteady. The estimate then grew into the queue every 3 s.

**Fix.** The rates may differ by 6%, only one of the three congestions must show an overload, and an unsteady one is ignored. The seeds 1 to 1,200 pass, and
`TestStormToleratesProcessPauses` passes on the seeds 1 to 40. Detection is still statistical, so a rarer seed may fail.

**Test.** `TestRepeatedCongestionAtSimilarRatesSetsTheCeiling` failed before the fix. `TestStormFindsAQueueAtOneSenderWithRegressionSeeds` runs six seeds that
have failed.

**Failed and rejected attempts.** A tolerance of 6% or 8% alone left 12 of 300 seeds failing. Waiving the overload of only the third congestion left 4 of 600.
With unsteady congestions still restarting the count, 900 seeds passed, and seed 450 failed after unrelated changes.

**Cost.** Reasoned: delays with another cause can set a false ceiling slightly more easily.
