# R21: copies raise the latency of live writes

Status: open

**Found by** the project's own benchmarks (a model), recorded in [staging-storm.md](staging-storm.md).

**Symptom.** Copying raised write p99 by 20% on separate machines (1 of 3 runs), and by 35% to 65% on a busy machine. The target is 15%.

**Cause.** Live messages queue behind the copies' fragments, which matters more on a slower link. A smaller budget misses the other target, 75% of the spare capacity.

**Test.** `TestStormKeepsWriteLatencyOnSlowLink` in `internal/replication/staging` is expected to fail: 92 against 75 ms at 1.5 Mbit/s. Virtual time has no noise
from processors or TCP, and at the original 4.5 Mbit/s the rise is only 12%. The original needs an idle machine, and was not repeated: `go test ./test/scale -run '^$' -benchtime 1x -bench Storm`.

**Fix.** The linked entry has earlier improvements. No fix of the remainder has been attempted.

**Workaround.** Use faster links. A `--link-mbit-s` below the real capacity should also help, at the cost of slower copies (reasoned).
