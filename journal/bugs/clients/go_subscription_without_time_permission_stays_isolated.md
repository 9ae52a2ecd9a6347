# A Go subscription whose user lacks TIME leaves an isolated region late

Status: fixed

**Found by** an independent check of the Go client (a model), on real processes.

**Symptom.** With the documented permissions, it moved after 31 s, when the node closed the connections of named users. With `+time` it moved after 9 s.

**Cause.** A user that may read no key probes with `TIME`, and the documented permissions omitted it. A node answers `NOPERM` by itself, as it does every command of `@connection`.

**Fix.** If `TIME` is denied too, the client sends `INFO isolation`, which reports the same isolation as the node's readiness probe. Every library needs `+info`.

**Test.** `TestSubscriptionOfUserWithoutTimeLeavesAnIsolatedRegion`.
