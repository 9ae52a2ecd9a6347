# Readiness waits for the leases

**Problem.** `/readyz/serving` succeeded 4 s after a restart, when the node had 5% to 10% of its leases. Users who returned on that signal had 6,266 slow reads of 23,436 in the next 30 s, and up to 80% in one second.
The Go client returned even earlier, at the first reply to `PING`.

## The condition

A node that has a cluster on its disk first reports readiness when the replicas that still lack their lease have at most 1% of its expected reads. `warmup.Service` measures that share. Without a forecast, the node needs all its leases.

| Decision | Reason |
| --- | --- |
| It applies once per boot. | HAProxy closes the sessions of a node that fails its check, so load or a later loss of leases must not revoke readiness. |
| It ends after 30 s, counted from when the node can serve. | A shard without a quorum never grants. A shorter timeout, or one for a stall, would also end the wait for a hot shard that is still catching up, which is the case that fails most requests. |
| The node answers every command meanwhile. | Cluster clients follow the slot map, and a client may have no other node. |
| `/readyz` includes it. | Otherwise a rolling restart could stop a region's second node while its first is not back in the load balancer. |
| It is skipped if no peer of another region was ready at its first heartbeat. | After a restart of all nodes no better node exists, and a requested shard elects at once. Heartbeats have `is_starting` for that, from version 7. |
| It is skipped before version 7. | A leader of the previous release grants only once the users are back, so each node of a rolling upgrade would wait for the timeout. |

Rejected ways to recognize a restart of all nodes: an election that the node wins, since one leaderless shard would end the wait; and the peers' uptime, since a node can have been up for minutes without a quorum.

## The Go client

The signal is the field `ready` of `HELLO`. `INFO` would be more usual, but `-@dangerous` denies it, and no user can be denied `HELLO`. Every new connection sends it anyway, so a client that never saw the node fail learns of the restart with
its first command, at no cost. A node without the field counts as ready.

An unready node is probed twice a second, and used only if no ready one is left. Its slots go to another node of its region, unless that one has restarted with it. Such a node has no lease for them either, so they stay in the next region.

## Results

Virginia is killed for 35 s, its users move to oregon, and they return when `/readyz/serving` succeeds. The rows of `70b105ad` include the grants to returning holders, without which the wait could not end.

**On slow links:** six processes on five cores of a busy machine, 3,050 leaders, 1.22 Mbit/s and 825 requests a second. The users return within 2 s. No request failed after the restart.

| | Ready after, s | Slow reads of about 23,500 in the next 30 s | Worst second |
| --- | --- | --- | --- |
| `ddc51136`, one run | 4.3 | 6,266 | 80% |
| `70b105ad`, three fresh seeds | 8.5, 8.6, 7.9 | 150, 130, 128 | 3.4%, 1.8%, 3.3% |

**At 80,000 requests a second:** 2,000 shards, links of 1 Gbit/s, a tenth of writes, and an otherwise idle machine of 32 cores. The versions alternated, and the users return at once, at the next whole second. No reply was wrong.

| | Ready after, s | Failed requests after the return | Slow reads, % of each second from the return | Worst second at oregon during the catch-up |
| --- | --- | --- | --- | --- |
| `ddc51136` | 5.1, 4.4, 4.4 | 3% to 77% in every second of the remaining 17 s | 100 throughout | 54%, 30%, 18% |
| `70b105ad` | 4.5 | 0 | 53, 40, 11, 8, 3, 4, and then at most 1.9 | 38% |
| | 4.5 | 0 | 66, 17, 13, 5, 3, and then at most 1.3 | 34% |
| | 4.3 | 0 | 58, 11, 4, and then at most 0.7 | 24% |

**So readiness meets its target of 10 s, but the slow reads miss theirs of 1% in every second.** On such links the leases arrive within the 4 s that every restart takes, so the wait itself adds little. Neither cause below was traced:

- After the return, virginia reads under leases while oregon still leads. A read then waits for any write to its key, and its pipeline waits with it. All 2,000 handoffs also start within seconds, on a node with cold caches.
  If that is the cause, the leadership of shards with many writes must move with the users, or readiness must follow a warm-up of the caches.
- In the second and third second after the restart, the users who are still in oregon are slow too. Oregon then sends 35 s of missed writes, and a grant to virginia makes its writes wait.

`BenchmarkRegionReturn/on_readiness` in `benchmarks/reads` has this case, with more keys per shard. The figures above are from a separate program, and that benchmark has run only at 8,000 requests a second.

## Open

- The slot map gives a node its slots as soon as it is live. Cluster clients of other libraries therefore return to a single restarted node before it is ready.
- Behind a load balancer whose nodes have all restarted, clients without another region are refused until a node is ready. Before, they got slow reads from the fourth second on.
- A node that was stopped while a shard had no quorum, and that has no forecast, waits for the timeout.

## Beside other features

`start_wait_test.go` has the timeout, a restart of all nodes, an empty disk, a node that gets no lease, a later isolation and the previous cluster version. The client's tests have a user without permissions and a node without the field.
A dropped shard, a restriction, the disk reserve or a slow link can only withhold a lease, which the timeout bounds. Backups and the memory limit do not involve readiness.
