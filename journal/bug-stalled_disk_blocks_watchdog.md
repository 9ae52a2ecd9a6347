# Stalled disk blocks watchdog

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** A node's disk stalls for reads and writes (a loop device whose backing server is paused; the project's `fsfreeze` test stalls only writes). Its
tables are not in the page cache. A client of another region creates a shard with a voter there.

**Symptom.** 60 s later the node has neither stopped nor logged anything. It accepts connections, and a `SET` gets no reply within 12 s. `/healthz` fails. Other
regions fail over normally.

**Cause (from a goroutine dump).** `Host.dispatch` -> `CreateShard` -> `findTombstone` (internal/replication/multiraft/lifecycle.go:119) -> `shard.IsRetired` ->
`pread`, while it holds the event loop. `watchQueue` (internal/node/services/watchdog.go:21) is a timer of that loop, so it never fires.

**Other places that read the store on the loop.** `dispatchToAbsent`, `prefetchState`, `HasStarted`, `staging.Service.Stage` and `checkNoReplica`,
`raftlog.Log.Entries`.

**Proposed fix, not checked.** Run the watchdog on a goroutine of its own, and let it exit the process when the loop makes no progress for 30 s. Keep tombstones
and retired marks in memory.

**Test.** `test/knownbugs/testdata/stalled_disk_blocks_watchdog.py`, which is expected to fail. No fix has been attempted.
