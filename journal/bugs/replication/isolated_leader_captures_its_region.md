# An isolated leader stopped the healthy nodes of its region

Status: fixed

**Found by** an independent check of the core (a model).

**Symptom.** A leader's node lost only its links to other regions. At a node of its region that reached every node, all reads and writes of its shards failed for 11 s, and for 14.6 s in `50749f6`.
Other regions were served after 2.1 s.

**Cause.** An isolated leader keeps its role for 10 s. It refused each attempt with a route that named itself, so the sender repeated the attempt and never searched.
In regions of five nodes a search failed too: the isolated node's report made its region suspect the other voters, and a search skips suspects.

**Fix.** An isolated leader without a lease refuses with a route that names no leader, which starts a search. A search starts heartbeats to each skipped member whose path from this region is
reported broken, and their replies overrule the report. The first request, 2.2 s after the cut, now succeeds on real processes. Leases and elections are unchanged.

**Cost.** While a whole region is isolated, its nodes probe between their attempts. A node with 24 heartbeat peers starts no further heartbeats; that case was not tested.

**Failed attempt.** The heartbeats alone did not help, because no search began.

**Test.** `TestRegionOfIsolatedLeaderFindsItsSuccessor` in `test/protocol` fails without either part.
