# A node on a replaced disk waited for its former id once it had a new shard

Status: fixed

**Found by** an independent check of the operator's procedures (a model), on real processes.

**Symptom.** A node on a replaced disk stopped once more during its admission. After its restart, a client created a shard in its region. The node never got its earlier replicas, stayed unready, and `status` advised `node accept-loss`.

**Cause.** Such a node [takes a new id](killed_replacement_is_never_repaired.md), but only while it led no shard, and after it had stored its witnesses only while it had no voter. A new shard does not list the former id, so it started there, and ended that remedy.

**Fix.** A leader's own replica no longer counts in a check for a quorum without it, so the node may lead. A failed check is repeated after 2 s, which lets busy and new shards pass.
A node that votes in a running shard, or gets a replica during the checks, then asks all members whether they wait in the same way, and continues only if none does.

**Failed attempt.** The first version asked only the voters of the shards in its scan. An independent check of that fix (a model) restarted two such nodes under a stream of creations: both took a new id at once,
and the shards created after the scans lost their quorum. No release had that bug. `TestTwoUnverifiableNodesStopNoNewShard` shows it.

**Second fix.** With that question, two such nodes with new shards both kept waiting until `node accept-loss`. Letting the lower id go first is unsafe, since the other node may already have passed its own question.
They now take turns. A node announces that it is checking, asks all members, and gives up the attempt if another is checking too. It then pauses for a random time.
Otherwise it waits 2 s, so that no leader still counts an id that was just given up, and only then checks its shards. The second node passes once the first one's voters are repaired.
A shard that is created during the checks, with a voter on a waiting node, ends the attempt. Constant creations of such shards could therefore delay both, which was not measured.

**Test.** `TestReplacedNodeWithNewShardsTakesNewID` failed before the first fix. `TestTwoUnverifiableVotersDoNotBothTakeNewIDs` and `TestTwoUnverifiableNodesStopNoNewShard` fail without the second, and pass on 20 seeds.
The former required that both nodes keep their ids. Both now require a quorum of their common shard after every event, and that both nodes become ready.
The simulator now also accepts the new id of a node that has a former id and voters, if each of its shards [has a quorum without it](promoted_node_gives_up_its_id.md). Its checks of durability and availability are unchanged.

**Cost.** The shards that the node leads fail over, and a node with voters takes its new id 2 s later.
