# Diverged replicas after an accepted loss

This supersedes the suspect marks and the waiver digest of [independent-check.md](independent-check.md).

## Problem

After `node accept-loss`, the restored voter N and the third voter reuse log indexes. Raft assumes that committed entries never differ, so a replica with lost entries acknowledges them as the new ones.
A waiver marked a replica as suspect if its *own* configuration made it a learner beside the issuer and a skipped node. But that configuration can itself be lost: it may have promoted the learner or removed the issuer.
A suspect learner was also still a source for copies.

## Options

| Option | Verdict |
| --- | --- |
| Mark voters too, and ask the leader for the role | N's old disk may hold the start of the promotion, so the new leader agrees that the diverged replica is a voter. |
| The leader relays its followers' write sequences to learners | Must cover commits and copies from third nodes, and adds bytes to ordinary messages. |
| Witnesses store a voter's sequence before it acknowledges a change of members | No change could be lost, but every move takes a round trip longer. |
| List the affected shards in the waiver | 20,000 shards make 240 kB, kept for ever. |
| **N raises the high 32 bits of its term, and the leader compares logs** | Chosen. |

Comparing terms was rejected earlier because N may have forgotten its vote, and because logs are truncated. The jump makes terms unique again. If the leader's log lacks the entry,
the replica must match a later one or copy all records. A shard without an accepted loss has epoch 0, which protobuf does not encode.

The same number orders configurations, since a lost history can have the higher generation, and decides which copies and sources are usable.
An accepted loss without a rollback now keeps its learners, and the retained copies of unaffected shards stay valid. Before, all were copied again.

The epoch is the waiver's position in the issuer's list. Nodes order concurrent waivers differently, so each new learner would have raised the term again. Only a loaded
voter therefore uses its own waiver, and other replicas use the first one for that node.

The first version trusted any replica whose *last* entry had the new epoch, or that one leader had matched. Other seeds of the tests showed that the diverged node can win an election.
If it fails before it commits, the shorter history wins after all. So only a committed entry ends the suspicion, every leader matches again, and a copy from such a leader is never reused.

## A needless new id

A node could hear a later boot of an issuer by a beacon, get the waiver afterwards, and take that boot for a lost one. A beacon now carries no sequence until the peer has the waivers or has checked the boot.

## Not covered

If the lost entries moved a whole quorum to nodes that are all silent, and the operator names only one of them, the other two still form a group when they return, until one of them reaches a current member.
