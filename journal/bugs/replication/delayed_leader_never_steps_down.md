# A delayed leader kept its role

Status: fixed

- **Found by** an independent check of slow nodes (a model).
- **Symptom.** The delay of the leader's node rose to 0.9 s each way within 4 s. No write succeeded for as long as that lasted, although the other voters were healthy.
- **Cause.** Responsiveness measures the gap between responses and not their age. The node kept renewing the node leases that bound its followers' votes.
- **Fix.** A peer is slow once a round trip has taken 750 ms, and none has been below 600 ms for the next 500 ms. Heartbeats carry the number of regions with such a peer. A node asks
  for no renewal from a slow peer whose number is at most half of its own. Its leases then lapse as after a crash. No lease ends early, so safety is unaffected.
  The peer draws the same conclusion: it refuses the renewals that are still on their way, and its router avoids the node. If only one link is slow, or all are, nothing changes.
- **Rejected.** Stepping down after 2 s without a lease: in a mass failover it deposes leaders that only wait for their grants.
- **Test.** `TestDelayedLeaderIsReplaced`, `TestRouterAvoidsADegradedLeader` and `TestLeaderStaysIfAllNodesAreSlow` in `test/protocol`. The simulator has the new faults `delay` and `repeated_pause`,
  with which 3 of its first 400 seeds failed before the fix.
- **Cost** (reasoned). A node whose links to two or more regions stay congested beyond 750 ms for about 2 s now loses its leaderships and leases.

## With another node down

A node lease covers all shards, so it must stay while [a peer in a third region is silent](degraded_voter_stops_last_quorum.md). The slow node then kept all its leaderships.

- **Fix.** It now decides per shard. Its peers tell it which nodes they do not hear. After 1.25 s of slowness, or a third pause, a leader steps down if the other voters are much faster,
  hear each other and have answered in its term. It leaves the election to them for 4 s.
- **Related causes**, from traces of the simulator. A former leader released only the vote grants that it could prove valid, which is none beyond a round trip of 1.35 s.
  A silent region hid a slow one from the comparison. Voters waited for a slow node to campaign first.
- **Test.** `TestSlowLeaderIsReplacedWhileAnotherNodeIsDown` and `TestSlowLeaderStaysWhileTheOtherVotersCannotReachEachOther` in `test/protocol`.
- **Cost** (reasoned). Heartbeats carry 8 bytes per silent or slow peer.

## Simulator sweeps

| Commit | First of 20,000 seeds | Result |
| --- | --- | --- |
| `437322f` | 1414000000 | 15 missed the bound, which led to the peer's refusal and the router's avoidance. In 1414014373, a learner that was paused during its removal [kept following its removed leader](paused_learner_misses_removal.md). |
| `4eefe1f` | 1416000000 | Stopped after about 18,500. 6 missed the bound. 1416001579 had two leaders in one term, with a cause in rollback detection that `0dbdba6` addresses. |
| `fc411ed` | 1417000000 | 10 missed the bound: 6 under a persistent `delay`, and 4 first writes under other faults, which were not traced. No wrong answer. |
