# Network emulator and fault injection

## Problem

Pacing, leases and placement are judged on one machine, so the links must be emulated well enough that a careless
system fails: unpaced bulk data must delay heartbeats, and a partition must be silent.

## Options

| Option | Verdict |
| --- | --- |
| `tc netem` in network namespaces | Real TCP behavior, but it needs root and Linux. |
| Delay inside the node's transport | The node would grade itself, and two nodes of a region would not share a link. |
| A proxy port per pair of nodes | Quadratic in ports. |
| One HTTP CONNECT proxy, with the source in the URL's user name | Chosen. The node has only an ordinary proxy flag. |

A link's queue is one number: the time at which it will be empty. A connection reserves 2 ms of transmission at a time, and
may reserve again once the backlog is down to one round trip. A greedy sender therefore keeps exactly one round trip queued,
and a heartbeat waits behind it. Uncapped, one connection carried 254 MB/s across a 250 ms round trip, which is its 32 MiB window.

In a partition, the proxy could hold bytes and deliver them at the heal, as TCP would after a short one. It drops them
and leaves that connection silent for good. That is closer to TCP after a long partition, and a node that does not
reconnect by itself fails at once. Late delivery of old messages is left to the simulator.

## Precision of the delay

Write latency is judged against the round trip, so lateness in the emulator counts against the product. Lateness of one
byte across a 10.5 ms delay, with both socket hops (`BenchmarkDelayError`, three alternating runs, 32-vCPU KVM guest):

| Sleep | Median µs | 90th percentile µs |
| --- | --- | --- |
| Go timer | 1252, 1247, 1273 | 1400, 1509, 1431 |
| `timerfd` through the network poller | 390, 434, 303 | 517, 546, 382 |

An idle Go runtime waits in `epoll_wait`, whose timeout is in milliseconds. The timer would have added 3.6% to a 70 ms
round trip. With the `timerfd`, nodes measure 71 ms and 251 ms.

## Clock faults

They are the only fault that needs code in the node, and a production node must not accept them. An admin endpoint would
miss a paused node, and a restarted node would run with a correct clock until it was told again. So the hidden
`--supervised` flag, off by default, makes the node read them from standard input, the first one before it starts. The end
of that pipe also tells the node that its supervisor has died. A stopped process cannot read, so Linux adds a parent death signal.

## Rollback

SIGSTOP is asynchronous, and a write in progress still completes. The copy is repeated until no file's size or
modification time changed during it.
