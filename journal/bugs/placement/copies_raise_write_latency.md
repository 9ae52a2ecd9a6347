# Copies raise the latency of live writes

Status: partly fixed

**Found by** the project's own benchmarks (a model), recorded in [staging-storm.md](../../staging-storm.md).

**Symptom.** Copying raised write p99 by 20% on separate machines (1 of 3 runs), and by 35% to 65% on a busy machine. The target is 15%.

**Cause.** Live messages queue behind the copies' fragments, which matters more on a slower link. A smaller budget misses the other target, 75% of the spare capacity.

**Test.** `TestStormKeepsWriteLatencyOnSlowLink` in `internal/replication/staging` is expected to fail: 87 against 75 ms at 1.5 Mbit/s. Virtual time has no noise
from processors or TCP, and at the original 4.5 Mbit/s the rise is only 12%. The original needs an idle machine, and was not repeated: `go test ./test/scale -run '^$' -benchtime 1x -bench Storm`.

**Fix.** The linked entry has earlier improvements. If `link_mbit_s` is below 7, fragments now shrink from 1,200 to at least 500 bytes, which `TestFragmentsShrinkOnSlowLink` shows.
At 1.5 Mbit/s, that lowered the p99 from 92 to about 85 ms, and 35 of 40 seeds meet the target. It does not affect the original case, whose link is configured at a higher rate.

**Failed attempts.** Fragments of 700 bytes gave 88 ms. Those of 400 bytes gained only 1 ms more, and their packet headers would exceed the budget's headroom (reasoned).
A share of 80% instead of 83%, and at least 78% of a measured capacity, left 3 of the 40 seeds failing instead of 5, and real links have no such margin above 75%.
A pacer that yields to a burst for 100 instead of 50 ms, and makes up for 1 instead of 4 ms of a late timer, left 8.

**Cost** (reasoned). On such links, packet headers take about 15% of the copies' bytes instead of 6%.

**Workaround.** Use faster links. A `--link-mbit-s` below the real capacity should also help, at the cost of slower copies (reasoned).
