# A partition hid a follower's rollback
Status: partly fixed

**Found by** an independent check of durability (a model).

**Symptom.** A follower reached only its leader for 10 s of writes. Both booted from copies of before that time. The follower passed every check, and the shard lost the writes although a learner had them.
Without a learner, it served the old state where a refusal is promised.

**Cause.** Witnesses must store a sequence only when a contact opens. Afterwards they hear it from beacons, which the partition cut off.

**Fix.** A node that reaches fewer than half of its witnesses names the silent ones in its beacons, and each receiver relays its sequence to them. A later boot that lacks such a position takes a new id
as soon as the relaying peer would clear it, whatever that peer's own disk says.
A learner's entries are [kept in any case](rollback_of_two_voters_ignores_learner.md).

**Rejected.** Stopping acknowledgments without witnesses would end the promise that two voters that reach each other suffice.
A first version took the new id at once, also while the relaying peer was silent. That left `recover` as the only way out where `node accept-loss` suffices.

**Limit.** If no third disk has heard of the writes, in a partition's first second or because the two voters reach nobody, restoring both leaves exactly the state of a power loss. No disk has those writes, and the shard serves without them.

**Test.** `TestRollbackOfPartitionedFollowerIsDetected`, which has no learner.

**Cost** (reasoned). During such a partition, four small messages a second from each reached peer to each unreached witness.

**Review** by an independent check (a model), from the code. The limit is real for two voters that reach nobody, which `TestRollbackOfTwoIsolatedVotersIsDetected` shows as an expected failure.
The first second can be shortened, but not removed: a leader could relay a follower's sequence as soon as one beacon of a witness is overdue there, at the cost of more messages under jitter.
