# The CPU of a forwarded read, and the read histogram

A GET that is forwarded within its region took 3.2 times the CPU of a direct one. The target of 2 is missed.

## Measurements

Three regions of two nodes and `valkey-benchmark` shared four cores of an overloaded host. It read one key of 200 bytes without TLS, and did not check
the replies. The figures are the µs of CPU per GET of the region's two nodes: the median and range of nine runs, from three alternating starts of each build.

| Build | Connections | Direct | Forwarded | Serving node's part | Ratio |
| --- | --- | --- | --- | --- | --- |
| bd3778b | 50 | 16.8 (12.8 to 19.3) | 44.7 (39.4 to 49.9) | 13.0 (11.8 to 14.7) | 2.7 (2.2 to 3.2) |
| bd3778b | 1 | 21.5 (13.7 to 34.4) | 170.6 (94.0 to 235.0) | 72.1 (41.9 to 99.5) | 7.1 (5.4 to 11.1) |
| Before the shared snapshot | 50 | 19.5 (18.2 to 19.9) | 47.2 (35.9 to 56.2) | 15.8 (12.0 to 18.8) | 2.5 (2.0 to 2.9) |
| Before the shared snapshot | 1 | 57.8 (26.8 to 70.5) | 249.0 (201.4 to 267.5) | 102.7 (85.1 to 109.4) | 4.3 (3.4 to 7.5) |
| With it | 50 | 19.5 (16.2 to 22.1) | 44.9 (34.6 to 49.0) | 13.0 (9.9 to 15.1) | 2.2 (2.0 to 2.4) |
| With it | 1 | 55.8 (49.0 to 71.7) | 260.7 (231.9 to 306.1) | 109.0 (94.6 to 128.1) | 4.7 (3.9 to 5.7) |

The ratio has fallen since bd3778b only because a direct GET costs more here. A forwarded one costs the same with 50 connections, and more with one.
The cause is unknown. A build without the histogram also took 35 to 53 µs for a direct GET on one connection. The first suspect is the wake-up of
the [reader pool's](reader-pool.md) workers.

## The one change

Each read on a worker opened and closed a storage snapshot. The reads of a job now share one. That cut the snapshots from 13.4% to 3.7% of the serving
node's profile, which is about 3% of a forwarded GET. It gains nothing on one connection, where a job has one read.

## What limits the rest

With 50 connections, the receiving node has 70% of the cost. Of its profile, the write to the client takes 26%, the Go scheduler 17%, the event loop 15%
and the peer connection's reader 10%. Of the serving node's, the scheduler takes 19%, allocation 16% and the read itself 13%. A read passes five
goroutines: the connection's worker, the loop, the peer's reader, a read worker and the reply's reader, before a worker writes the reply.

An unbuilt design would bypass both event loops. The connection's worker takes the route from a concurrent table, and appends to one buffer per peer, which is
written once per poll. The peer's reader calls `TryRead` on that batch, and writes one reply. Any refusal or timeout falls back to the router. We estimate
1.3 to 1.6 times a direct GET with batches. A single connection needs three socket writes in place of one, and stays near 3.

## The histogram

`prometheus.Histogram` would cost a clock reading and several contended atomic operations per read, so we did not try it. A connection counts its direct reads
by cause, and records them at its next flush, in a stripe that belongs to its pooled buffers. That takes 0.56% to 0.64% of a node's CPU in three profiles
of unpipelined GETs, and allocates nothing. Five alternating runs of `BenchmarkGet` at depth 96 changed by +1.5%, -8.0%, -0.3%, +0.2% and +3.6%, which is noise.

`write_wait` is inferred: it covers every read that ran on its own node after `TryRead` refused it or was skipped.

## The record cache

A snapshot bypasses the cached records and pages, so every forwarded read searched Pebble. A worker now reads as a direct read does, and takes a snapshot only if a write may have interfered.
In `BenchmarkForwarding`, whose data is all in a memtable, the workers fell from 7.3% to 3.3% of a profile of both kinds of `GET`. The total was not resolved: 47 µs before, and 47 and 40 after.
Data in tables and `XREVRANGE` should gain more, and were not timed.

That benchmark checks its replies, and gives a [worse ratio](node-targets.md#result) than the tool above: 3.0 to 3.3, against 3.8 to 4.2 for 3fe0432.
