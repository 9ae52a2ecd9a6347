# Exactly-once writes in the Go client

## Problem

Redis libraries resend after a disconnect. Behind a proxy that dropped the connection once an `INCR` was sent:

| Client | Default options | With the options of docs/guide/clients.md |
| --- | --- | --- |
| redis-py 7.4, standalone and cluster | applied twice | once, and an error |
| ioredis 6.2, standalone and cluster | applied twice | once, and an error |

Turning resending off trades a duplicate for an unknown outcome. The Go client should have neither, and should survive its region.

## Options

- **A hook on go-redis's `ClusterClient`.** It knows one cluster, and each region is its own. With its retries off, it also stops
  following `MOVED`. Not built.
- **A client from nothing.** It would need a method and a reply parser for every command. Not built.
- **Chosen:** go-redis builds the commands, and a hook takes each one away and routes it over one plain client per node.

A pipeline becomes one block per shard. With one token per command, a retry of the first command could land after the second.

One failure reported by a node moves only that command to the next region, because the cause can be one shard's election. Three in a
row make the node suspect, and one command every 3 s then tries it. A background `PING` would not do: a region that is cut off answers it.

## Blocking reads

The first request of `XREAD BLOCK` never waits. It turns `$` into an id, and later requests of up to 2 s each continue from that id,
wherever the shard then is. So no replica has to hand waiters over.

Measured with the default delays, a writer in tokyo, the leader in frankfurt, and a reader in each other region: the median time from
sending `XADD` to its delivery was 425 to 557 ms, against 505 ms for the writer's own reply. After SIGKILL of frankfurt, the first new
entry was acknowledged at 1.6 s and reached all five readers by 1.9 s. Each reader got all 49 entries, and no client saw an error (one run).
