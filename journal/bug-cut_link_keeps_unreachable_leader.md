# Cut link keeps unreachable leader

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** The link tokyo/frankfurt is cut. Tokyo leads, frankfurt has users, and singapore is a voter that reaches both.

**Symptom.** tokyo still leads after 40 s, and frankfurt's reads stay remote (160 to 250 ms) for as long as the link is down, in two cases: 1. `late`: the users
arrive after the link was cut. 2. `pinned`: the shard is pinned to tokyo, with frankfurt as a reader. Leadership moves to singapore, and at once back to tokyo,
where it stays. This case is a race, and does not show in every run.

**Cause.** `avoidBrokenPaths` (internal/placement/controller/partitions.go) needs the region's demand, but reports (demand/report.go) use only the cut link and
are not relayed. It also considers only regions with a replica. In case 2, a pin overrides `IsHeld`, so the new leader hands back before its subscription is
complete, and tokyo's new subscription has no demand of frankfurt.

**Proposed fix, not checked.** Relay reports, consider all regions, and take a pin's readers for regions with users.

**Test.** `test/knownbugs/testdata/cut_link_keeps_unreachable_leader.py`, which is expected to fail. No fix has been attempted.
