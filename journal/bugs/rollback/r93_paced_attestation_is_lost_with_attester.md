# A paced attestation was lost with its attester

Status: fixed

**Found by** the developer of [the pacing](../../liveness-congestion.md) (a model), who had accepted it as a cost.

**Symptom.** In virtual time, over half of 24 nodes lost power in sequence, and then a follower. Its leader failed 2 s later. The rebooted follower waited for that leader, so the shard refused requests although two voters ran.

**Cause.** Each attestation made the leader send its whole list, which spent the list's burst to every peer. The attestation about the follower waited for the budget, and never left the leader.

**Fix.** A beacon without the whole list carries the attestations that the peer has not been sent yet. The peer adds them to the stored list, and the next whole list replaces that.
Each attestation is thus sent outside the budget at most once per peer. A stored list can keep a revoked attestation for longer, which its subject ignores, as before.
A node of `44e360f7` ignores the additions, and relays the attestation after the next whole list.

**Cost.** While peers flap, the liveness traffic of 48 nodes is 3.01 times the healthy one, with and without the fix. That of 96 nodes rose from 3.31 to 3.36 times (one seed each).

**Test.** `TestRestartIsClearedByVoterThatAttestedManyNodes` fails without the fix, and on 7 of 10 other seeds. With it, all pass.
