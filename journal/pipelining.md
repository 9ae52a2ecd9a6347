# Ordering pipelined commands

## Problem

A connection's commands must take effect in order per shard, a write takes 70 to 500 ms, and each command has 2.5 s. The executor
orders writes among themselves, but not reads against writes or against each other.

## Options

| Option | `SET`, `GET` ten times at 250 ms | 50 forwarded `HMGET`s |
| --- | --- | --- |
| One command at a time | 10 round trips: misses the deadline | 50 round trips |
| Writes overlap; reads overlap; each kind waits for the other | 10 round trips | 1, but wrong |
| Chosen: see below | 1 | 1 |

The figures are counts, and `internal/frontend/pipeline_test.go` checks those of the last row.

The second option was the first plan. It is wrong because two reads in flight can be served by different replicas or in either
order, so the second `GET` of a key can return an older value than the first.

Chosen: one read request is in flight per connection and shard, and consecutive reads share it. A read that a write already follows
is submitted as a write, which the log orders. Submission waits until the received input is parsed, so a whole pipeline is known.

The price: such a read costs a log entry, and a read that arrives while a forwarded one is in flight takes two round trips.

## Writing replies

A local read runs on the connection's goroutine, and one `write` sends all replies of a pipeline. A blocking `write` there
would deadlock with clients that send a whole pipeline before they read. A writer goroutine would add a wake-up to every `GET`. So the socket
tries a non-blocking `write`, and starts a goroutine only for the remainder. TLS runs on top of that socket.

The first version refused every queued request while the node's buffer budget was full. Eight clients that read no replies could then
have blocked all writes for 30 s. Items up to 16 KiB are now always admitted, one at a time per connection.

## TRYAGAIN and MOVED

Libraries act on both by themselves, so each goes only to a command that is alone on its connection. `MOVED` also needs the slot to
have moved since that connection fetched the map, and is sent once, so nodes that disagree cannot make a client loop.

## Measured

Server CPU per `GET`, median of three alternating runs: 100,000 uniform keys of 300 bytes in one shard, 64 connections of
valkey-benchmark, 2 cores, machine load about 85. This was before any cache in front of Pebble.

| Pipeline depth | sunkv | Kvrocks 2.14 | Valkey 9.1 |
| --- | --- | --- | --- |
| 1 | 34.4 µs | 28.5 µs | 16.3 µs |
| 16 | 11.0 µs | 8.7 µs | 2.0 µs |

At depth 16, Pebble's `Get` was 68% of the profile and system calls 13%. The codec, the commands and the frontend were about 8%, with no
allocation. Over a constant store (`BenchmarkGet`) they take about 0.45 µs a `GET`, and no function of theirs exceeds 5% of that profile. So the
gap to Kvrocks is in the lookup, and nothing more was tuned here.

Considered and dropped: skipping the `read` that returns `EAGAIN` before each wait, by trusting a short read. If data and the
end of the connection arrive in one readiness event, the end is never seen.
