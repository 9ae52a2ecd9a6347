# Clients during changes of nodes and passwords

## The slot map

[One table of client libraries](client-contract.md) has replaced this design.

**Problem.** `MOVED` went only to a connection that had fetched the map. ioredis and node-redis fetch it on a temporary one, so they never found an added node or left a removed one.
A standalone client takes `MOVED` as an error, so it cannot go to every connection.

| Option | Verdict |
| --- | --- |
| Remember which hosts fetched the map | Not built. Only one node sees the fetch, and a host can run both kinds of client. |
| A second port in the map | Not built. It is exact, but changes every firewall. |
| **node-redis: push `SMIGRATED`** | Its standalone client ignores the push. From its source, two concurrent pushes that name one new node fail, so every node sends the whole change under one id. |
| **ioredis: infer the mode** | Only its standalone client requests maintenance notifications. With RESP2, the evidence is `CLUSTER INFO`, or 24 distinct slots that are all this node's. |

The cost: a standalone ioredis with RESP3 that requests no notifications, and has read only this node's slots, gets one `MOVED` error per change. Writes are never redirected, because a later write could pass them.

At first, one slot of another node marked a connection as standalone for good. But `MOVED` makes ioredis send the slot's whole range to the new node until it has fetched the map.
On a busy machine, 6 of 10 clients therefore got no `MOVED` when that node was removed, and 1 kept its stale map. Such a slot in a connection's first 3 s is now disregarded once 24 own ones follow in a row.
Not fixed: an older connection that is the target of a `MOVED` can still be marked, and then gets no further one.

A removed node used to exit with open connections. It now answers what it has received first.

## Passwords

**Problem.** A node had one client password, read at its start, so a rotation failed requests until all nodes and applications had restarted.

Two passwords alone would still need two rolling restarts, which disconnect clients. Nodes therefore read the file twice a second. SIGHUP was not used, since nodes ignore it on purpose.
A file that is empty or missing, as during a copy, leaves the earlier passwords valid.
