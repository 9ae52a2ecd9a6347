# One lost message failed a recovery

Status: fixed

**Found by** a rerun of the script for [another bug](recovery_prefers_uncommitted_log.md) by a developer (a model), on real processes.

**Symptom.** After a node with a copy had restarted, `shard recover` often failed with `compare the copies of shard "s": ... peer did not reply in time`.

**Cause.** A download repeated every lost pull except its first, and a bulk connection that has broken unnoticed loses its next message. The [comparison of all copies](../checksums/move_gives_damaged_replica_second_vote.md) made this
common, because it reads from more nodes than the source. The listings of a node's shards and hints, and an import of hints or history, were also sent only once.

**Fix.** These requests are repeated after a timeout, unless the node is silent. A first pull and a shard listing have three attempts, and a hint listing and an import have two.
Each attempt of a pull starts its own export, so a delayed one cannot mix two snapshots.
Two requests still have one attempt: a backup's pull from the nearest voter, which falls back to the leader, and a removal of hints, whose repetition would report a wrong count.

**Tests.** `TestRecoveryRepeatsALostFirstPull`, `TestClusterRecoveryRepeatsALostShardListRequest`, `TestHintListingIsRepeatedAfterALostMessage` and `TestImportIsRepeatedAfterALostMessage`
fail without the fix. With it, the script passed six of six runs.

**Cost.** If a node answers heartbeats but no bulk request, a pull or shard listing fails after 15 s instead of 5 s, a hint listing after 20 s instead of 10 s, and an import after 29 s instead of 25 s.
