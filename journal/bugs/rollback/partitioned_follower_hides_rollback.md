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

**Limit.** If no third disk has heard of the writes, in a partition's first half second or because the two voters reach nobody, restoring both leaves exactly the state of a power loss. No disk has those writes, and the shard serves without them.

**Test.** `TestRollbackOfPartitionedFollowerIsDetected`, which has no learner.

**Cost** (reasoned). During such a partition, four small messages a second from each reached peer to each unreached witness.

**Review** by an independent check (a model), from the code. The limit is real for two voters that reach nobody, which `TestRollbackOfTwoIsolatedVotersIsDetected` shows as an expected failure.
The start of a partition can be shortened, but not removed, because no node notices it at once.

**Second fix.** A node now names a witness as soon as a whole tick has passed without its beacon, if that holds for over half of them. In virtual time, both voters lost power after a partition's first write, at five phases of the tick:

| Power loss after | 400 ms | 500 ms | 600 ms | 700 ms | 800 ms | 900 ms |
| --- | --- | --- | --- | --- | --- | --- |
| Runs that lost the write before | 5 | 5 | 5 | 4 | 2 | 0 |
| Now | 1 | 0 | 0 | 0 | 0 | 0 |

`TestRollbackEarlyInPartitionIsDetected` uses 600 ms. The cost is more relays under jitter: of all messages of 24 idle nodes, they are 0.2% at a jitter of 100 ms, 1.4% at 300 ms, and 2.9% at 400 ms, where they were 0.1%.
