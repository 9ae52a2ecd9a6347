# After a partition, the write of a closed session overwrites its client's later write

Status: fixed

**Found by** an independent check of the fixes for load balancers (a model), on real processes.

**Symptom.** Behind HAProxy, a node was cut off for 4 to 4.8 s. HAProxy closed its sessions, and their clients wrote through another node. The first node then applied its waiting writes, 90 of them after later ones.

**Cause.** An isolated node fails its checks while it still accepts writes, so those of the last 1.8 s outlived their sessions, in the router and in the sockets to their leaders.

**The same mistake.** A write of ioredis or node-redis is repeated for 4.5 s, and a node that is cut off from its balancer too cannot see the close. Such a node also let a waiting `BLPOP` of a closed session take an element.
With `link_mbit_s`, a large write of those libraries stayed valid in transit for 4.5 s.

**Fix.** [Routing](../../../docs/internals/routing.md#load-balancers) has the rules. After a pause of the event loop too, the router sends only the writes of open connections.

**Cost.** After an isolation of 3 to 4.5 s, writes resume up to 0.1 s later. For up to 3 s after an isolation or a pause, a client that has closed only its sending side gets `UNAVAILABLE`. If a node with neighbors in its region
hears no other node for 2 s, its idle waiters and the extended writes of idle connections get an error. A large write of ioredis must reach its leader within the node's command deadline, as in the previous release.

A check of that fix (a model) showed that a leader accepted a node's first attempt at any age. It now measures that against the clock in the connection's hello. From version 6 on, it also checks
the time between a relay and itself. The refusal of an expired attempt also exempted the sender's next attempt, however much later: it now does so only if that refusal was timely, and for 0.8 s.

Tests then showed three more gaps: an attempt that a stall delays together with its connection's hello, the one that follows such a timely refusal, and the first of a sender whose clock has run ahead while it was idle.
From version 6, a sender's first write, and its first after a minute, are measured against cluster time. Without cluster time, the first is refused. A refusal exempts no attempt: the receiver instead reads the sender's clock in a round trip
of its own, which no stall can make too favorable. That costs 7 bytes per forwarded write, and a round trip for the first write between two nodes of which one lacks cluster time.
Such a first write relies on the two nodes' cluster times, so a stall and an error of over 0.4 s between them [can still coincide](first_write_relies_on_cluster_time.md).

**Tests.** `TestNoWriteTakesEffectAfterTheBalancerHasClosedAnIsolatedNodesSession`, `TestExtendedWriteTakesNoEffectAfterItsNodeWasCutOffFromItsRegion`, `TestWaiterTakesNoElementAfterItsNodeWasCutOffFromItsRegion`,
`TestExtendedDeadlineLetsNoLargeWriteStayInTransitForLonger`, `TestFirstAttemptOfASenderIsNotExecutedAfterItsDeadline`, `TestRelayedAttemptIsNotExecutedAfterItsDeadline`,
`TestAttemptThatIsDelayedWithItsHelloIsNotExecuted`, `TestAttemptIsNotExecutedAfterItsDeadlineIfAnIdleSendersClockRanAhead`.
