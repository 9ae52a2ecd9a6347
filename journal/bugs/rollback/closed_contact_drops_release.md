# A closed contact dropped a delayed leader's release

Status: fixed

**Found by** an independent check of the core (a model), as write gaps of 7 to 8 s under several link faults. Random link faults in virtual time showed this cause.

**Symptom.** While another node was down, a leader was suddenly delayed by 650 ms each way. Its shard accepted no write for 6.6 s, although both other voters were healthy.

**Cause.** The gap in the heartbeats closed the followers' contacts with the leader, but did not end its node leases. It stepped down and released their vote grants.
They dropped that message, since the contacts had not opened again, and followed it until it was repeated 2.5 s later.

**Fix.** A release is handled without an open contact, if it comes from the boot that holds the grant's node lease. The gap is now 4.2 s.

**Test.** `TestSuddenlyDelayedLeaderIsReplacedWhileAnotherNodeIsDown` failed before the fix.

**Failed attempt.** A shorter `leaderlessTimeout` changed nothing.

**Cost.** Reasoned: the batches of such a peer are decoded before they are dropped.
