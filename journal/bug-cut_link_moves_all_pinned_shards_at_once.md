# A cut link moves all pinned shards at once, and writes time out

Status: open

**Found by** the first whole run of `scripts/test-bounds.sh` (a model).

**Symptom.** 20,000 shards move from tokyo to frankfurt by pins, with `max_concurrent_changes` raised from 256 to 20,000, and the link between the two is cut.
About 10 s later, writes are slow for 2 s, and some get `UNKNOWN`: 28, 10, 43 and 42 in four runs on 8 cores. Their retries succeed, and no write is lost. `50749f6` passed its one run.

**Cause.** tokyo hands thousands of shards to singapore. In a trace of the routers, tokyo took up to 1.3 s to redirect a write, and singapore up to 1 s more to commit it.
Probably the handoffs are new since [pins count across a cut link](bug-cut_link_keeps_unreachable_leader.md), and saturate both nodes. That was neither bisected nor profiled.

**Test.** `go test ./test/faults -bounds -shard-count 20000 -run InsideSteps/link` fails, and so does the script. It is too large for CI, and is not marked as expected to fail.
With 8,000 shards it failed in one of two runs.

**Fix.** None was attempted, for lack of time. A limit of their own on these handoffs is the first thing to try.

**Workaround.** Keep the default of `max_concurrent_changes`, with which the same fault passes in `TestFaultDuringWave`.
