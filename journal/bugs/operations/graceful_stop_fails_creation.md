# A graceful stop failed a request that created a shard

Status: fixed

**Found by** the project's own black-box tests (a model), recorded in [rolling-restart.md](../../rolling-restart.md) and [independent-check.md](../../independent-check.md).

**Symptom.** During a rolling restart, 1 of 94,019 requests failed. It created a dropped shard again, while the other node of its region exited.

**Cause.** A creation took up to 1.45 s of the 1.8 s deadline, and a stop adds up to 0.3 s. After a drop, a writer first spent two round trips on its route to
the old shard. A node without its own catalog reader spent one on probes.

**Fix.** The drop's notice deletes that route. A node also asks its region's catalog reader beside the first probes. A write that precedes the notice still uses
the old route, with the smaller margin of [the earlier fix](../drops/first_write_after_drop_times_out.md). The margin stays small: with competing creations during
rolling restarts, the slowest write took 1.6 s in virtual time.

**Test.** `TestGracefulStopFailsNoCreation` failed before the first change. `TestCreationAtAnyNodeLeavesTimeForGracefulStop` allows 0.8 s, and measured 0.96 s
before the second. With both, `go test ./test/blackbox -run TestPromises -faults rolling -duration 120s -strict-timing -nodes-per-region 2` passed on the seeds
92601 to 92605.

**Failed and rejected attempts.** With only the first change, seed 91603 of five failed four requests to one new shard, at a load average of 165 on 32 cores.
That run was not traced.

**Cost.** One catalog read within the region when a node has no route to a shard.
