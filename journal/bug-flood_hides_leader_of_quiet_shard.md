# Flood hides leader of quiet shard

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** No fault. Links have 3 Mbit/s, and `link_mbit_s` is 3. Eight shards in tokyo each get pipelines of four 50 kB values.

**Symptom.** A quiet shard that tokyo leads refuses every write from singapore with `TRYAGAIN ... no reachable leader` (14 of 14, 22 of 22), and in one run its
reads too. Tokyo's own succeed.

**Cause (suspected, not confirmed).** `minWriteWindowBytes` (internal/replication/replica/window.go) permits 512 KiB per node in flight, which is 1.4 s of queue
here. The router's probes use the same class, `ClassReplication`, and time out (internal/router/search.go), so the suspected leader is never confirmed.

**Test.** `test/knownbugs/testdata/flood_hides_leader_of_quiet_shard.py`, which is expected to fail. No fix has been attempted.
