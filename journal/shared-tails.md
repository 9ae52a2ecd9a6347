# Many stream tails on one connection

**Problem.** Each `TailStream` held a pooled connection, so 300 of them delayed every other command of the client.

| Option | Verdict |
| --- | --- |
| `XREAD BLOCK` across shards | Built for Redis libraries, but not used by the Go client: each entry would resend and reread 10,000 positions. |
| A subscription that pushes all entries | Not built. A slow consumer needs credits, or it stops the other tails. |
| **`XTAIL`: one `XREAD`, answered out of order** | The client asks again when it has consumed a batch, which is flow control per tail. It owns the position, so a failover is an ordinary retry. |

go-redis expects replies in order, so the shared connection has its own small decoder. A `PING` each second finds a silent node.

## Idle cost

A blocked read is renewed every 2 s, which would be 5,000 requests a second for 10,000 tails. A tail's wait doubles to 30 s instead. The renewal was also how a read left a replica
that had failed or was cut off, so the router now ends a long wait when the liveness of any member of its shard changes, and allows one only at a node with which it exchanges heartbeats.
A reply that is lost while heartbeats continue still delays an entry by up to 30 s.

Tails at one position share one request. A replica admits 8,192 reads, so 10,000 tails of one stream would otherwise fail.

No replica can wake the tail of a missing shard, so it polls. A fixed pause of up to 4 s gave 10,000 such tails a cost of 0.47 cores, and their first entries a p99 of 4.5 s (one run, busy machine).
That delay also hit a single tail, so the pause now grows with the node's number of tails.

Wrong measurement: a window of 10 s showed no link traffic at all for idle tails. It lay between two waves of renewals. The benchmark now measures a whole period.

## Measured

`BenchmarkTails`, three alternating runs on an idle machine with 32 cores. Each tail has its own shard, and half are led in another region. An empty cluster uses 0.06 cores and 12 kB/s.

| | GET p99 | Idle cores of all nodes | Idle link traffic |
| --- | --- | --- | --- |
| 300 tails, `ee8e0a5` | 106 to 119 ms | 0.18 to 0.22 | 44 kB/s |
| 10,000 tails, `9bd4cd0` | 1.0 to 1.4 ms | 0.19 to 0.21 | 39 to 40 kB/s |

In the 10 s after the region that leads half of the shards was killed, GET of the other half had a p99 of 2.1, 4.4 and 8.8 ms (1.4, 2.5 and 7.5 ms before). Entries had a p99 of 2.1 to 2.4 s, and none was missing.
All nodes and the client shared 8 cores, with `-duration 10s -idle 5s`. GET was not measured while the client's own region fails.
