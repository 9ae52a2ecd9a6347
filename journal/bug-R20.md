# R20: a graceful stop failed a request that created a shard

Status: fixed

**Found by** the project's own black-box tests (a model), recorded in [rolling-restart.md](rolling-restart.md) and [independent-check.md](independent-check.md).

**Symptom.** During a rolling restart, 1 of 94,019 requests failed. It created a dropped shard again, while the other node of its region exited.

**Cause.** A creation takes up to 1.3 s of the 1.8 s deadline, and a stop adds up to 0.3 s. After a drop, a writer first spent two round trips on its route to
the old shard.

**Fix.** The drop's notice deletes that route, so the write takes as long as one to a new name. A write that precedes the notice still uses the old route, with
the smaller margin of [the earlier fix](bug-first_write_after_drop_times_out.md).

**Test.** `TestGracefulStopFailsNoCreation` failed before the fix. Its slowest write now takes 1.55 s.

**Cost.** None.
