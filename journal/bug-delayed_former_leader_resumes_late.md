# A delayed former leader serves its clients late

Status: open

**Found by** 600 runs with three to six random link faults, in virtual time (a model).

**Symptom.** A leader's link to one voter is cut, and its link to the other is delayed by over 0.5 s each way. Those two voters serve within 5 s. Clients of the former
leader, and some whose own link to a voter is faulty, wait for 5.2 to 6.8 s.

**Cause** (reasoned). The election ends after 1.5 to 3.5 s. The former leader learns of it only over the delayed link. Its next write needs another round trip on that link, or a search for a relay.

**Test.** `TestFormerLeaderBehindACutAndADelayedLinkWritesInTime` is expected to fail.

**Not tried.** A leader without a lease could probe for a successor through third regions.
