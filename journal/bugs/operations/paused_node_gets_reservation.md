# A paused node was reserved without a check

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** A reservation waited because another voter of its node's shard was down. It succeeded when that node paused. The node resumed, and its stop ended the quorum.

**Cause.** The check omitted silent nodes, as if they could not return before their stop.

**Fix.** A silent node is refused while another region has a silent node.

**Second fix.** A silent node was still reserved while a live voter of its shards lagged. The reserving node now runs the stop check for it, and asks every node that answers for the shards in which the silent one votes.

**Tests.** `TestSilentNodeIsRefusedBesideAFailureInAnotherRegion`, and `TestSilentNodeIsRefusedWhileAnotherVoterLags`, which fails without the second fix.

**Cost.** The first rule also applies if the two share no shard. The second sends up to three requests to each node, 64 at a time. Only a node knows its witnesses, so those of a silent one are not checked.
The first rule makes that unnecessary for its current witnesses: all other regions answer, and `ListWitnesses` keeps a majority outside the node's own region. Only a disk that still lists replaced witnesses lacks that majority.
Such a node takes a new id by itself once its shards have a quorum without it, which the stop check has just required, so a refusal would protect nothing.
`TestSilentNodeWhoseWitnessesWereReplacedRestartsAfterItsReservation` tried to reproduce a wait with three replaced witnesses. The node became ready without a command on all of ten seeds, and every shard kept its value.
