# No relay through non member

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** Voters tokyo (leader), singapore, oregon; the client is in mumbai. Cut mumbai/tokyo, mumbai/singapore and tokyo/oregon. mumbai also reaches
frankfurt and virginia, which both reach the leader.

**Symptom.** Every write at mumbai gets TRYAGAIN for as long as the cuts last (60 s observed). Random link cuts found it first, where reads failed too.

**Cause.** internal/router/search.go:184 accepts as a relay only a member of the shard that hears the leader (`IsLeaderResponsive`), and relays have one hop. A
probed node without a replica answers nil. Placement does not move the leader either: `avoidBrokenPaths` (internal/placement/controller/partitions.go) looks
only at members' regions with reads.

**Proposed fix, not checked.** Let any responsive node that hears the leader relay, or hand off to a voter that reaches all voters.

**Test.** `test/knownbugs/testdata/no_relay_through_non_member.py`, which is expected to fail. No fix has been attempted.
