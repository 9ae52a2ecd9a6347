# `/readyz` released the source of an unfinished recovery

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** A recovery was interrupted while it loaded the successor. The source's node was started on an empty directory, and `/readyz` answered 200, although
the old directory had the only complete copy.

**Cause.** The gate accepted the voters of the loading successor, and did not see fenced replicas.

**Fix.** The gate of a node whose name has had another data directory stays closed while any node has a loading successor, or a fenced replica of a shard that
the catalog still lists.

**Test.** `TestRestartGateKeepsSourceOfUnfinishedRecovery` and `TestRestartGateIgnoresSupersededShard`.

**Failed and rejected attempts.** Waiting for every fenced replica kept the nodes that returned with a superseded shard unready.

**Cost.** An unfinished recovery keeps such a node's `/readyz` at 503 after any restart.
