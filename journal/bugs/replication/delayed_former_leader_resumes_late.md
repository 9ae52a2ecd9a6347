# A delayed former leader serves its clients late

Status: partly fixed

**Found by** 600 runs with three to six random link faults, in virtual time (a model).

**Symptom.** A leader's link to one voter is cut, and its link to the other is delayed by over 0.5 s each way. Clients of the former
leader, and some whose own link to a voter is faulty, waited for 5.2 to 6.8 s.

**Cause.** In one trace, the former leader kept its role without a lease until 4.9 s after the fault, and its router did not search meanwhile. The first round of the
search then waited 1.6 s for the delayed voter before it used a relay.

**Fix.** A node whose replica has no lease, and for which all other voters are silent or slow, probes them through third regions while it knows no other leader.
Of 126 combinations of delay, round trip and heartbeat phase in virtual time, 46 exceeded 5 s before, by up to 2.2 s. Now 12 do, by up to 1 s.

**Second cause.** In those 12, the delay starts between a heartbeat and its response. That response made the leader renew its node lease once more, which bound the other voter until about 5 s after the fault.

**Second fix.** If a silence ends with a slow response while a second region is silent and a third answers in time, the node asks for no renewal during the 500 ms that decide whether the peer is slow.
Of 200 schedules with delays of 0.7 to 1.35 s, over 20 took more than 5 s before, and up to 6.1 s. Now the longest takes 4.6 s. With the third voter dead instead, 80 schedules had the same gaps as before.

**Third cause.** A node with such links, and with neither a replica nor a route, probed a cut member through relays only once a route named that member. Its only source of a route was the delayed voter, which then also became its relay.

**Third fix.** Without a route, it probes every cut candidate through relays. While its relay is slow, it searches for another once a second.
Of 72 schedules of a leader's crash, with round trips of 60 to 250 ms, 33 exceeded 5 s before, by up to 3.9 s. Now 6 do, by up to 0.5 s, all at 250 ms.

**Remaining.** If the delayed voter wins the election and round trips are long, such a node still writes late: after 7.3 s at 300 ms, in a schedule that also drops the other voter's campaigns. The runs with random faults were not repeated.
An attempt also probed every slow candidate through relays while no responsive leader was known. That left 2 of the 72 over 5 s, but lengthened this case to 7.9 s, and was not kept.

**Test.** `TestFormerLeaderBehindACutAndADelayedLinkWritesInTime` failed before the fix. `TestLeaderWithDelayedRenewalIsReplacedInTime` failed before the second. `TestNodeWithoutRouteReachesLeaderBehindACutLinkInTime` took 7 s before the third.
`TestKnownBugDistantNodeWithoutRouteReachesDelayedLeaderLate` is expected to fail.

**Failed attempt.** A leader without a lease stepped down as soon as the voter counted as slow, 1.4 s sooner. The same 12 cases failed, because its release reached
the voter only after the node lease had ended. Reasoned: withholding that last renewal without a healthy third region would cause elections in all shards whenever all links are congested at once.

**Cost.** Reasoned: in that state, a shard with waiting requests sends a probe per voter and relay region every 500 ms. During a cut link, each failed round for a shard without a route sends one per cut candidate and relay region.
