# A node on a replaced disk waited for its former id once it had a new shard

Status: partly fixed

**Found by** an independent check of the operator's procedures (a model), on real processes.

**Symptom.** A node on a replaced disk stopped once more during its admission. After its restart, a client created a shard in its region. The node never got its earlier replicas, stayed unready, and `status` advised `node accept-loss`.

**Cause.** Such a node [takes a new id](killed_replacement_is_never_repaired.md), but only while it led no shard, and after it had stored its witnesses only while it had no voter. A new shard does not list the former id, so it started there, and ended that remedy.

**Fix.** A leader's own replica no longer counts in a check for a quorum without it, so the node may lead. A failed check is repeated after 2 s, which lets busy and new shards pass.
A node that votes in a running shard, or gets a replica during the checks, then asks all members whether they wait in the same way, and continues only if none does.

**Failed attempt.** The first version asked only the voters of the shards in its scan. An independent check of that fix (a model) restarted two such nodes under a stream of creations: both took a new id at once,
and the shards created after the scans lost their quorum. No release had that bug. `TestTwoUnverifiableNodesStopNoNewShard` shows it.

**Limit.** Two such nodes with new shards both keep waiting, as they did before, until `node accept-loss`. That test also shows this, as an expected failure.
Letting the lower id go first was rejected by reasoning: the other node may already have passed its own question.

**Test.** `TestReplacedNodeWithNewShardsTakesNewID` failed before the fix. `TestTwoUnverifiableVotersDoNotBothTakeNewIDs` loses a quorum without the question.
The simulator now also accepts the new id of a node that has a former id and voters, if each of its running shards has a quorum without all ids that were given up so. Its checks of durability and availability are unchanged.

**Cost.** The shards that the node leads fail over.
