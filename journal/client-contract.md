# One table of client libraries

**Problem.** ioredis and node-redis share one connection among their callers, and replace it silently. A change of the slot map therefore reordered their commands, repeated or lost
shard messages, and separated a `WATCH` from its block. The server [inferred each client's library and mode](client-changes.md) from handshakes, hosts, connection names and time windows,
in 1,850 lines. That did not converge: 17 of 49 known issues named a library, and the inference itself caused at least four.

## Options

Five configurations of their cluster clients sent pairs of `SET` and `GET`, while each of a region's three nodes restarted or was killed. Each figure is one run of a prototype.

| Slot map | Reordered pairs | Failed pairs | Missed messages | Lost `WATCH` |
| --- | --- | --- | --- | --- |
| Valkey Cluster 9.1, for comparison | 29 of 99,529 | 2.0% | 1.7% | 32 of 3,968 |
| Exact, with the inference | 1,614 of 146,984 | 0.9% | 0.8% | 45 of 4,821 |
| Each node announces only itself | 0 of 190,159 | 7.6% | 15% | 78 of 5,688 |
| **One address behind HAProxy** | 0 of 189,843 | 0.3% | 1.0% | 132 of 5,906 |
| A second port that sends `MOVED` | Not built. It would promise only what Valkey does. | | | |

No map makes `WATCH` safe: standalone clients of both libraries ran 5 of 5 stale blocks after a reconnect, on Valkey too. It is therefore refused, unless `allow_shared_watch` is set.

The constant map and the refusal could apply to all clients. But a forwarded `GET` costs the nodes about 3.2 times the CPU time, and pooling libraries keep a `WATCH` on its connection.
So a table names the two libraries, and only their declared `LIB-NAME` selects them, with [one exception](bugs/clients/unnamed_ioredis_cluster_routes_randomly.md).

Two earlier rules needed only that name, and use the table too. For all clients, each would be a regression, and deleting it would restore a bug:

- They get no `TRYAGAIN`, [which ioredis retries out of order](bugs/clients/ioredis_cluster_reorders_writes_after_tryagain.md). Other clients retry it safely.
  During a partition of 5 s, 200 staggered `Cluster` clients each sent a `GET`, and 1.85 s later a `SET`. Without the rule, 45 of 126 successful reads returned the later value, and with it 0 of 83.
- The polling loop of Socket.IO's Streams adapter [keeps its `$`](bugs/blocking-reads/r47_xread_returns_entry_from_before_call.md).
  200 loops polled as Socket.IO's Streams adapter does, 250 ms from the lease holder. Without the rule, 10 never got their entry, and with it none.

## Results

Eight configurations, including two standalone ones, behind `deploy/haproxy.cfg` on HAProxy 2.6, with one run per event. Every `WATCH` was refused, so none could be lost.

| Event | Reordered pairs | Failed pairs | Duplicate messages | Missed messages |
| --- | --- | --- | --- | --- |
| Planned restarts | 0 of 177,386 | 0.1% | 0 of 177,504 | 0.4% |
| Kills | 0 of 163,823 | 0.2% | 0 of 164,064 | 1.2% |
| An added node | 0 of 32,232 | 0.0% | 0 of 32,160 | 0.0% |
| Pauses of 1.5 s and 6 s | 0 of 236,439 | 4.9% | 0 of 248,640 | 8.5% |

An ioredis `Cluster` read 12 shards of uneven popularity, about 2,400 times a second, alternately through HAProxy and at one node. Nine nodes, HAProxy and the client shared four cores with
builds of lower priority. Through HAProxy, the p99 was 1.9, 3.5 and 3.9 ms, and directly 1.5, 2.8 and 3.9 ms. All medians were 0.4 to 0.5 ms. The target of 10 ms made the second port unnecessary.

## The balancer

- **A stopping node.** `/readyz/serving` fails from the start of a drain, so `shutdown-sessions` would cut requests that the node is about to answer. With `?drain=404`, HAProxy only stops sending new sessions.
- **A paused node.** All clients now have one pause limit, the command deadline. The balancer takes at least 2.2 s to close a silent node's sessions, so that node refuses the writes that waited in them.
- **`rise 2` was a wrong guess.** In a rolling restart of two nodes, `/readyz` released the second before HAProxy used the first again. It is now `rise 1`, with a check every 200 ms.
- **An isolated node** [returned to the balancer](bugs/operations/isolated_node_returns_to_load_balancer.md).
- `sunkv dev` has its own balancer with the same rules, so that it needs no other program.

## Bugs of the clients

A client's bug that shows equally on Valkey gets a line in the clients guide, and no server code. This is the longest outage of go-redis and redis-py after a node fails, in one run of 25 to 30 s each:

| Client | Kill | Pause |
| --- | --- | --- |
| Cluster clients without retries, on Valkey | The whole run | The whole run |
| The same on sunkv | The whole run | The whole run |
| Cluster clients as the guide configures them | 1.6 s | 3.1 s |
| Standalone clients at the regional address | 1.4 s | 2.4 s |

Valkey also showed the repeated write of redis-py's cluster pipeline, the unsettled commands of ioredis 5, and the exit of a Socket.IO server whose session write fails.
The deadline of 8 s for keys with `sio:session:` is deleted.

## Stored watch marks

Unapplied entries of version 4 still write and check a mark, with the same record and replies. No command shows the record, which has about 30 bytes. From version 5 on, a write whose log index is
a multiple of 32 deletes it. A lookup in every write would cost forever, and a deletion outside the log would make replicas differ. A shard without writes keeps its mark.

## Replaced tests

| Deleted or changed | Replacement |
| --- | --- |
| The server's tests of lost watches and marks; the scripts `ioredis_cluster_loses_watch_in_planned_restart` and `ioredis_cluster_unwatch_misses_its_node`; the `WATCH` in `check_ioredis.js` | `TestWatchOfASharedConnectionIsRefused`, `TestOtherLibrariesMayWatch`, `TestSettingAllowsWatchOfASharedConnection`, and the refusal for the real libraries |
| Its tests of redirects, roles, migration pushes, shard subscribers and retention; `TestEachSilenceHasItsOwnDigestInARegion` | `TestSharedConnectionGetsAConstantSlotMap`, `TestOtherLibrariesGetTheExactSlotMap`, `TestSeveralNodesNeedARegionalAddress` |
| Its tests of slot-change delays, fenced connections and the pause limit of 1 s; `TestIoredisOptionsKeepOrderAfterANodeStops`; `TestIoredisClusterKeepsWatchAndOrderAfterALostConnection` | `TestClientsKeepOrderAndConditionsWhileNodesFail` |
| The scripts `idle_ioredis_cluster_*`, `ioredis_5_*`, `moved_read_*`, `node_redis_cluster_*` and `scale_reads_*`. All eight passed behind HAProxy, one without its selection of channels by node. | The same test, which includes ioredis 5, `scaleReads`, an idle client and a late `SSUBSCRIBE`. Its subscribers of ioredis 5 are [standalone](bugs/clients/ioredis_5_shard_subscriber_stops_after_address_outage.md). |
| The scripts `peer_restart_*`, `stable_cluster_*` and `standalone_clients_*`. They passed, the last without its `WATCH`. | `TestSlotChangeDoesNotAffectASharedConnection` |
| `TestLibrariesFollowAnAddedAndARemovedNode` expected the clients' maps to change, and no error. | It runs all libraries behind HAProxy. node-redis may repeat a command that crossed the removed node's close, and the counts must still be exact. |
| `TestIsolatedNodeDoesNotAnnounceAllSlots` declared node-redis. | It declares no library. |
| `TestSessionWriteOutlastsAFailover`, `TestFailedSessionWriteIsAnError` | None, since such a key is like any other. The Socket.IO script now kills its node after 1 s, within the ordinary deadline. |
