# Routine events in a cluster of 1,000 nodes

**Problem.** A review (a model) ran 1,002 nodes in virtual time. A returning region took minutes and gigabytes, two failed machines stopped all repair,
and several routine operations involved or waited for every node. `test/largecluster` now has those cases. Its figures are from one run each, in virtual time, which charges nothing for processors or connections.

## Edits of the cluster state

Each node wrote the whole state by compare-and-set, and about 2.5 writes succeeded per second. After 4 s, 10 of 167 nodes were active, and 1,773 MB had been sent.

| Option | Verdict |
| --- | --- |
| One record per member | Not built. Slots and names are invariants across members, and gossip needs one version. |
| Edits in the state machine | Not built. Replicas with different binaries would have to compute the same slot map. |
| **Edits sent to the leader, and opaque differences in the catalog** | Any node can still write by compare-and-set, so a change of leader needs no care. The stored record of earlier releases is one without differences. |

The bytes are those of all messages, until every node sees all started nodes as live.

| At 1,002 nodes | Time | All messages | Gossip |
| --- | --- | --- | --- |
| 102 nodes join, with batched edits | 1.6 s | 112 MB | 78 MB |
| The same with stored slots, and differences compressed against their base | 1.7 s | 81 MB | 27 MB |
| A lost region of 167 nodes returns | 2.1 s | 131 MB | 95 MB |
| The same, and a lost node gets each failure report once per neighbor | 2.1 s | 99.8 MB | 64 MB |

The return has no margin to its target of 100 MB. At 240 nodes, about half of the remaining gossip is empty failure reports, which each returning node gets from every neighbor.

When nodes join, nearly every member gives up slots. Omitting only names and addresses was not built, because stored slots would have remained the larger part.

A node has 11 neighbors, and most of them sent it each difference. They now announce a large one, and the node requests it once. That was built together with the batching, and not measured alone.

## Five voters

System shards grow and shrink through joint configurations with one incoming or outgoing voter, so existing clusters need no migration. A cluster of five regions that loses one returns to three voters, because four tolerate no more failures.

- Wrong guess: that the general quorum code was sufficient. A handoff had always been won with the former leader's vote alone. With five voters, the followers' vote grants made them ignore the target,
  and a graceful restart refused creations for 2.5 s. Keeping the request at the follower changed nothing by itself, since the former leader released its grants only to a known successor. It now releases them when it votes.
- Letting a follower vote despite its grant was rejected: the target's own grant can expire while the others still give the former leader its lease.
- Growth right after `init` chose regions before their round trips were known, and put five voters into two locations. It now waits for the measurements, and respects provisional locations.

Cost: `}cluster` commits at its second nearest region. Three failed regions of five always stop the catalog, where they could miss its three voters before.

## Subscriptions

With 300 subscriptions each, every node had a session with nearly every directory, and renewed it each second: an estimated 2,000 messages per node and second, over about a million pairs of nodes.

| Option | Verdict |
| --- | --- |
| The slot's owner aggregates its region's subscriptions | Not built. It adds a holder of state whose failure or move can lose a confirmed subscription. |
| Sessions without renewals | Not built. Renewals also detect a restarted directory. |
| **A stateless gateway in the subscriber's region, and renewals every 20 ms per node, up to 8 s** | 5,010 pairs between regions, five per node, and 445 messages per node and second. |

The gateway alone nearly doubles the messages: 164 per node and second at 48 nodes, against 96. Sessions stay end to end, so the order and retransmission of messages are unchanged.
A node whose gateway is silent sends directly, and only then starts the timeout after which a subscriber stops waiting. Nodes of one region still connect to each other.
A session now lasts up to 17 s without an update, so a restarted node's former subscribers are counted for that long.

## Operations beside a failed node

| Operation | Before | Now |
| --- | --- | --- |
| `/readyz` | Asked all nodes, and stayed closed while any was down. | Unchanged. Asking only the holders of its slots (35 of 1,002 nodes, 2.2 s) [let a rolling restart end quorums](bugs/operations/readyz_ignores_failed_node.md). Routine restarts use reservations, which ignore unrelated failures. |
| Audit | The whole catalog, twice per outage. | The record shards with a voter on the failed node, once. A new leader still audits its own. |
| Drop | 2 s per poll for a silent node. | Skips nodes that no peer hears. A fence still waits for them. |
| Plan of `recover` | Asked nodes in turn, and waited three times for a silent one. Asking 64 at a time left 11.4 s at 48 nodes. | 3.7 s with one wait. |
| Stop notices | All nodes. | The node's region, its peers, its callers, and the nodes that relay through it. |
| Reconciliation | Waited for every member. | Waits for the holders of its slots, and for all if holders of two regions are missing. |

At 1,002 nodes with one down, a drop took 2.0 s, and the plan 6.8 s. The queries of one outage's audits took 92 KB.

The faster plan exposed a race: it proposed to give up a directory that had just started under a new id, and had not answered for its former one. The plan now asks again in that case.

Not changed: after a reboot of all regions, a shard waits for its silent members, and `recover` needs `--force` beside a silent node. In both cases that node may have the only copy of a write.

## Notices

[No timeout can end a notice](bugs/drops/drop_records_accumulate.md), so the catalog keeps all. The copies on nodes exist to rebuild it, and two per region suffice: 12 copies instead of 1,002.
Keeping each notice on the owners of its slot was rejected, because a recovery would have to merge the logs of all nodes. A new node still reads the whole log once.
