# A wrong clock behind a delayed link started up to 1 s off

Status: fixed

**Found by** the black-box test, and recorded in [cluster time](../../cluster-time.md#delayed-responses).

**Symptom.** A node started with a wrong wall clock while its messages were delayed by up to 2 s in one direction. Its cluster time was off by half of the
delay, so its keys expired early or late.

**Cause.** A response bounds the peer's time only to the round trip, and the node took the middle. A wall clock within those bounds was kept, however wrong it
was.

**Fix.** A sample whose round trip exceeds 400 ms never replaces the wall clock. Cluster time counts as precise only after a faster sample from a precise peer,
after one below 750 ms whose middle matches the wall clock, or once a majority of wall clocks is known within 100 ms. Until then, a replica leaves all requests
to a voter with precise time: it holds no lease, takes no handoff, and leads only to [pass on its log](../replication/merging_voter_blocks_election.md).

**Test.** `TestWrongClockStartsBehindADelayedLink` in `internal/replication/liveness`, and `TestWrongClockBehindADelayedLinkChangesNoExpiry` in `test/protocol`.

**Regression of the first version.** A wrong clock also refused an imprecise majority when no peer knew better, so a cold start could end without cluster time (seed 2014305490 at `7b3cc16`).
`TestWrongClockTakesAnImpreciseMajorityInAColdStart` covers that fix.

**Cost.** Reasoned: a node that starts behind such a delay forwards its requests until the delay ends. So does the node of a region that is over 400 ms from all
others, until its wall clock is within 50 ms. Half of a round trip remains the accuracy of cluster time: 200 ms, or 425 ms if a wall clock is wrong by just half
of the asymmetry. If no healthy voter of a shard has precise time, it serves as after a cold start.
