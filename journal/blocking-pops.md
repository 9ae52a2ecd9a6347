# Blocking pops

## Problem

Job queues wait with `BRPOP` or `BZPOPMIN`, and repeat them every few seconds. A pop is a replicated write, so idle workers must not submit any.

## Options

Only the last option was built; the others were rejected by counting log entries.

| Option | Entries per idle call | Entries per pushed element, with W waiters |
| --- | --- | --- |
| Store waiters in the shard | 2 | 1, but a push can give its element to a client that has gone |
| Repeat the pop on a timer | 1 per interval | 2 |
| Each waiter blocks in a read, and then pops | 0 | 1 + W |
| A node's waiters share one blocked read, which counts the elements | 0 | 1 + the nodes with waiters |

A node releases only as many waiters as the read has counted elements. Each submits its ordinary command, and waits again if that finds nothing.
The timeout is checked only between writes, so null never hides a removal. A delivery takes two commits in sequence: the push and the pop.

While a connection finds an element at its first attempt, it omits the read, which would wait for other clients' pops or cross regions. That costs one empty write at the end of a backlog.

A `ONCE` token per pop would let a node repeat it after a failover, but would store every job a second time for 10 minutes. Instead, a pop's deadline grows from 1.8 s to 4.5 s
if its timeout allows. `sunkv_client_request_seconds` derives its times from deadlines, and so understates those of blocking writes.

## Throughput

`benchmarks/queues/run.sh`: 50 connections on one key, in requests a second. Each system had two cores, which all six nodes of `sunkv dev --no-latency` shared. Valkey 9.1 and Kvrocks 2.14 were single nodes that sync each write.
These are single runs at a host load of 50 to 110, so they show only that a blocking pop costs about as much as a push.

| Workload | sunkv | Valkey | Kvrocks |
| --- | --- | --- | --- |
| `LPUSH` | 2,147 | 39,370 | 9,250 |
| `BLMOVE` of a backlog | 1,358 | 42,918 | 9,891 |
| `BRPOP` of a backlog | 1,579 | 59,523 | 8,271 |
| `BRPOP` beside `LPUSH` | 1,712 | 10,917 | 1,889, and left a list that was not empty |
| `BZPOPMIN` | 2,124 | 13,020 | not run |
| `XREADGROUP COUNT 1` | 1,713 | 11,402 | not run |
| `XPENDING` of 10 | 9,560 | 9,596 | not run |
| `XAUTOCLAIM COUNT 1` | 2,771 | 6,587 | not run |
