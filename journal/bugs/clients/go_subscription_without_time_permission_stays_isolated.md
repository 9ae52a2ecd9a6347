# A Go subscription whose user lacks TIME leaves an isolated region late

Status: documented limit

**Found by** an independent check of the Go client (a model), on real processes.

**Symptom.** With the documented permissions, it moved after 31 s, when the node closed the connections of named users. With `+time` it moved after 9 s.

**Cause.** A user that may read no key probes with `TIME`, and the documented permissions omitted it. A node answers `NOPERM` by itself, as it does every command of `@connection`.

**Fix.** The documented permissions include `+time`. A user without it still moves only after 30 s.

**Test.** `TestSubscriptionOfRestrictedUserLeavesAnIsolatedRegion` covers a user with `TIME`.
