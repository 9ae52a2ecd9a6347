# Large write starves other shards

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** Links of 10 Mbit/s. One client in frankfurt sends one MSET of 3 MB (within the 4 MiB limit) to a shard led by tokyo, and repeats it after each
error. It never succeeds (0 of 16 in the exploratory run).

**Symptom.** one-byte SETs from frankfurt to another shard fail in 57% to 88% of attempts (last error: UNKNOWN), with gaps of 8 to 18 s without a success. With
the large writer at the leader instead (one run), 40% to 50% of the other shard's writes got an error, with gaps of 2.6 s.

**Cause.** internal/router/window.go, isLinkFull, looks only at the bytes already queued, so it admits a write that needs 2.4 s on the link and cannot meet its
1.8 s deadline. All shards share one unfragmented ClassReplication queue per peer, which also carries the probes that clear `leaderSuspectedAt`.
`reserveWriteWindow` (internal/replication/replica/window.go) likewise admits one write of any size.

**Proposed fix, not checked.** Refuse a write whose transfer time at link_mbit_s exceeds its deadline, and send large messages in fragments or on their own
connection.

**Test.** `test/knownbugs/testdata/large_write_starves_other_shards.py`, which is expected to fail. No fix has been attempted.
