# After a short planned restart, a reader reports readiness without its leases

Status: open

**Found by** an independent check of readiness (a model), on real processes, in three of three runs.

**Symptom.** A node that reads 1,500 shards of another region got SIGTERM, and started again at once, on links of 1.2 Mbit/s. `/readyz/serving` succeeded after 3.7 s, when all its reads were remote. They were local after about 20 s.
After SIGKILL, 7% were remote at that moment, and after SIGTERM with 4 s of downtime, 3%. No answer was wrong. `ddc51136` never waits for leases.

**Cause.** The drain removes the node from each shard's readers. `mayRegainLease` excludes it while its notice lasts, and also needs an outage, which so short a stop is not.
Each summary therefore says that no lease will come, and `applySummary` stops waiting for that shard for good. A node's third outage within 15 minutes had the same effect for 3 to 5 s.

**Not tried.** Count a drain as an outage, and end its notice at the node's next boot, before the first summary is answered. Or let a replica whose region has forecast reads wait until a plan has excluded it.

**Test.** `test/knownbugs/testdata/planned_restart_is_ready_without_read_leases.py`. Its `--control` uses SIGKILL.
