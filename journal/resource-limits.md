# Memory, disk space, descriptors and signals

## Replies that nobody reads

**Problem.** 500 connections that each pipelined 100 `GET`s of 1 MiB took 8 GB, under a budget of 512 MiB. A reply is allocated before
its size is known. And since replies were refused just below the limit, the budget never counted as exhausted, so no connection paused.

Peak resident MiB of the node with the clients, one run each on a busy 32-core machine:

| Version | Local `GET` | Forwarded `GET` | `MGET` of 7 MiB | `GETEX` |
| --- | --- | --- | --- | --- |
| Connections with unsent replies pause from half of the budget; a connection takes a permit after its first large reply | 2,863 | 1,760 | 6,016 | 1,223 |
| In place of that permit: at most 8 local reads above 256 KiB at once, and 4 read jobs per shard | 1,168 | 1,080 | 1,652 | 1,278 |
| The same with `GOGC=100` | 1,121 | 822 | 1,607 | 1,311 |

I guessed that goroutines mostly run to completion, so that first replies need no limit. They do not: all 500 were allocating at once.
I took the last row to rule out the collector's tuning, and was wrong. Ten runs of the local `GET` gave 975 to 1,495 MiB. Failing the rest of a
pipeline without running it, which avoids most garbage, made it worse: 1,023 to 1,953. A trace showed a `GOGC` of about 600, computed for a live
heap of 85 MB, still in force at 220 MB: the tuner runs only after the sweep. It now also sets a memory limit. Twelve runs: 966 to 1,170.

Closing the connections with the most unread replies would free memory sooner, but would also end clients that write a whole pipeline
before they read. So pipelined reads leave a quarter of the budget to single ones instead. Large replies of writes can still take all of it.

## A full disk

**Problem.** A growing shard filled the disks of all its replicas, whose nodes then exited and could not restart.

| Option | Verdict |
| --- | --- |
| Refuse when the entry is applied | Replicas would diverge. |
| A follower drops appends | It would never get the deletions behind them, and two such followers stop the shard. |
| A ballast file | It helps once, and costs every development cluster gigabytes. |
| A reserve of 10% of the disk | A laptop with 40 GB free of 500 would refuse its first write. |
| **Heartbeats report a disk below its reserve, and leaders refuse commands that can add data** | Chosen |

One full follower thus stops the growth of its shards. A silent one does not, so stopping that node lifts the refusal.
Staging starts a copy only if all of it fits: optional copies leave 1.25 reserves, and a member's catch-up half of one.

A loop device of 256 MiB still filled at once, and one of 1 GiB refused growth after 7 MiB of values, then restarted and served reads and deletions.
Pebble preallocates about 70 MiB for each of several write-ahead logs, which I take to be the cause of both. Hence the stated minimum of 1 GiB.
With the shared write-ahead log, the same disk took 232 MiB, and accepted growth again 19 s after the restart, once the values were deleted.

## Descriptors, signals and the log

Each port has a share of the open-file limit. Clients get half, so that a limit of 20,000 still allows the default of 10,000.

A node ignores SIGHUP. Draining would also be safe for one node, but log rotation sends that signal to all nodes at the same time.
Ignoring SIGPIPE covers a closed standard error. A pipe that is open and unread would still block the event loop, so records pass through
a bounded queue. A writer waits up to 100 ms for its record, because the last one before an exit names the cause.
