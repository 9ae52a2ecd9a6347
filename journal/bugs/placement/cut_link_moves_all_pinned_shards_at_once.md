# A cut link moved all pinned shards at once, and writes timed out

Status: fixed

**Found by** the first whole run of `scripts/test-bounds.sh` (a model).

**Symptom.** 20,000 shards move from tokyo to frankfurt by pins, with `max_concurrent_changes` raised from 256 to 20,000, and the link between the two is cut.
About 10 s later, writes are slow for 2 s, and some get `UNKNOWN`: 28, 10, 43 and 42 in four runs on 8 cores. Their retries succeed, and no write is lost. `50749f6` passed its one run.

**Cause.** tokyo hands thousands of shards to singapore. In a trace of the routers, tokyo took up to 1.3 s to redirect a write, and singapore up to 1 s more to commit it.
Probably the handoffs are new since [pins count across a cut link](../replication/cut_link_keeps_unreachable_leader.md), and saturate both nodes. That was neither bisected nor profiled.

**Fix.** A step that avoids a cut link, and for which no reads wait, starts only while fewer than 256 changes run, however high the setting is.

**Test.** `TestCutLinkMovesFewIdleShardsAtOnce` saw 1,500 simultaneous handoffs before the fix. `go test ./test/faults -bounds -shard-count 20000 -run InsideSteps/link`,
with `GOMAXPROCS=2` on a busy machine, had 50 failed writes in one run before the fix, and none in three runs after it.

**Cost.** Reasoned: a higher `max_concurrent_changes` no longer speeds up these moves. They also go ahead of other steps for which no reads wait.
