# Errors during a rolling restart

**Problem.** In 18 graceful restarts of twelve nodes, 2 of 92,302 requests failed, both to one new shard. A first write needs a round of probes, a catalog write,
an election and a commit. That takes up to 1.45 s of the 1.8 s deadline without any fault, so one lost message fails it.

The existing test sent a write every 50 ms, which kept every route fresh. A sweep in virtual time, which is not committed, reproduced it: twelve nodes, each restarted once per seed, and every 200 ms
up to four readers and writers that race to a new shard. Five causes were found, each by tracing one late request.

| Cause | Change | Effect |
| --- | --- | --- |
| A node that is no heartbeat peer keeps a route to the stopped node, or probes it, and waits for a timeout. | The stopping node tells all routers, once it holds no lease. | Seeds 1-8: 5 of 13,969 late, then 1 of 13,170. p99.9 1.67 s, then 1.37 s. |
| A substitute gets its read grant before contact with it is open, so the entries are dropped and writes wait for it. | No early grant without contact. | With the first change, seeds 101-160: 26 of 101,348 late, then 3 of 103,526. |
| A node that restarts answers heartbeats before its disk is verified, and is chosen as a first leader. | It tells its region until then. | Those 3 were of this kind. Its test: 2.41 s, then 0.81 s. |
| A new reader acknowledges its prefetched state, and then the next entry. A write between the two travels in an append from below its commit index, which Raft drops whole. | The follower skips the committed entries. | A write and a read of an idle shard from a new region, seeds 1-8: at most 1.90 s, then 1.31 s. |
| Heartbeats end 30 s after two nodes last needed each other, as after a substitution. Each then took the other for silent until its leases expired, and routed around it. | A peer without heartbeats is not silent. | 4 of 160,550 late (seeds 201-260, 301-332), then 0 of 159,523 (401-460, 501-532). The slowest took 1.70 s. |

The fourth cause needs no restart. I looked for it after a real run with the first two changes had failed one read of 92,191, and first suspected a contact that was closed on the receiving side. The traces showed this cause instead. That read's own logs were not kept.

| Other option | Verdict |
| --- | --- |
| A longer grace before the exit | An idle route stays stale however long the node waits. |
| Notify only the nodes that sent a request | Routes are also learned from other replicas, and probes go to each slot's owner. |
| Shorter timeouts | They would resend live requests on a slow link. |

The notice costs one message to every node per second of the stop, which is usually once. It was not measured on a large cluster.
