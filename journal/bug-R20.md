# R20: a graceful stop fails a request that creates a shard

Status: open

**Found by** the project's own black-box tests (a model), recorded in [rolling-restart.md](rolling-restart.md) and [independent-check.md](independent-check.md).

**Symptom.** During a rolling restart, 1 of 94,019 requests failed. It created a dropped shard again, while the other node of its region exited.

**Cause.** A creation takes up to 1.45 s of the 1.8 s deadline. After a drop, a writer with a route to the old shard needs longer, and the stop adds up to 0.3 s.
In virtual time, with the old leader in oregon, before the fix below:

| Writer | Slowest write without a stop | With the stop of its neighbor |
| --- | --- | --- |
| tokyo | 1.40 s | 1.73 s |
| singapore | 1.59 s | fails |
| virginia | 1.65 s | 1.65 s |
| frankfurt, mumbai | about half fail | more fail |

So from a distant region the first write after a drop failed without any stop, also on real processes. With names that had never been used, no write failed in twelve restarts.

**Test.** `TestGracefulStopFailsNoCreation` in `internal/control/lifecycle` is the row of mumbai with a stop, and is expected to fail. The original command is
`go test ./test/blackbox -run TestPromises -faults rolling -duration 120s -strict-timing -nodes-per-region 2`.

**Fix.** [Asking the catalog one round earlier](bug-first_write_after_drop_times_out.md) fixed singapore with a stop, and mumbai without one. Nothing else has been attempted.

**Workaround.** Retry, with `ONCE` if the write is not idempotent.
