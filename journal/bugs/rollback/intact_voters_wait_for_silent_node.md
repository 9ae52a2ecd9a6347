# Two intact voters wait for a silent node
Status: open

**Found by** the project's own analysis ([rollback-confirmation.md](../../rollback-confirmation.md)).

**Symptom.** A shard with two intact voters refuses requests beyond 5 s, until a silent node returns or an operator runs `node accept-loss`.

**Why no fix exists.** Each of these states is also reached by a history in which only the silent node P knows of an acknowledged write or of a recovery. The responding nodes cannot tell the two apart, so serving in one serves old data in the other.

| State | The other history |
| --- | --- |
| A power loss within 2 s of P's failure | The node acknowledged a write to P, and its disk lost it. |
| A clean reboot of all machines, without P | They ran again with P, and were restored to the clean stop. |
| A reboot in a cluster of three, with P down | P returned, committed with that node alone, and the node was restored. |
| Two process restarts at once in a cluster of three, with P down | P [recovered the shard](../recovery/restarted_voters_serve_recovered_shard.md) while they were stopped. |

A timeout only delays the wrong answer. A third synchronous copy of each sequence would close the first case, but two voters could then no longer commit alone.

**Test.** `TestIntactVotersServeWithoutSilentNode` is expected to fail.

**Workaround.** If no disk was restored and no recovery ran, `node accept-loss` loses nothing. Two nodes per region avoid the last two states.
More witnesses do not change the first two, in which none has evidence that it could have kept.

**Review** by an independent check (a model), from the code. The argument holds for all four states, as long as two voters may commit alone and disks may be restored. No part was found that could be fixed.
