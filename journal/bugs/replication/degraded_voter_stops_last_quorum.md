# A slow leader lost its leases although no other could be elected

Status: fixed

- **Found by** an independent check of the [rule for slow nodes](delayed_leader_never_steps_down.md) (a model), which had caused it.
- **Symptom.** With one voter down and the leader's round trips at 0.8 s, no request succeeded in any region.
- **Cause.** The leader's node leases lapsed, but the healthy voter needed its vote.
- **Fix.** The rule does not apply between two nodes while the healthy one finds a peer in a third region silent.
- **Rejected.** Stepping down: with the longer log, the slow node would refuse its vote.
- **Test.** `TestSlowLeaderStaysWhileAVoterIsDown` in `test/protocol`.
- **Cost** (reasoned). While such a peer is down, a slow leader keeps all its shards, also those that have three voters, and their writes can miss their deadline.
