# An added node got no replica while one of three regions was lost

Status: fixed

**Found by** an independent check of membership changes (a model), from the code, and reproduced in virtual time.

**Symptom.** One of three regions was lost. A node that was added to another got half of its slots, but none of its 27 replicas in four minutes. It could not have relieved a full disk.

**Cause.** A voter follows its slot only while no other voter of its shard has failed, so that the repair goes first. In three regions, that repair never starts.

**Fix.** A lost voter holds back the others only if a node exists that can replace it. A suspect one still does in any case.

**Test.** `TestAddedNodeGetsReplicasWhileARegionIsLost` failed before the fix. It also checks the history, and that no request fails.

**Cost** (reasoned). During each such swap, which takes two round trips, the shard needs three nodes instead of two.
