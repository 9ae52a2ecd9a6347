# A short script with score ranges stops its shard for 18 s

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** An endless loop of `ZCOUNT` with bounds of 310 digits made the shard's other writes fail for 17 to 19 s.

**Cause.** Such a number takes about 50 µs to parse, and the bounds of a range were not charged. Neither was a score that overflows or underflows. A concatenation also compared megabytes for a step per KiB.

**Fix.** From version 6 on, all three are charged. So is a number with 20 digits in 24 characters, which a check of that fix (a model) found to be as slow.

**Cost.** Appending an empty string to a long one takes five times as many steps. An endless loop of `tonumber` on a number halfway between two floats is unchanged, and took 1.1 s on a busy machine.

**Tests.** `TestSlowBoundsAndScoresOutOfRangeCountAgainstTheWorkLimit`, `TestComparisonInAConcatenationIsCharged`.
