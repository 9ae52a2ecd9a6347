# Readyz misses shards in creation

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** `sunkv dev`; clients in mumbai create shards. singapore-1 crashes and restarts on an empty directory. When its `/readyz` answers 200, frankfurt-1
stops. 6 to 15 of about 165 new shards refuse writes for the whole 25 s of the test. In a plain cluster of four nodes with latency, where the second step was
another disk replacement, at least 4 and 5 shards (the inspected ones held data) stayed without a leader; in like runs `sunkv recover` rebuilt such shards.

**Cause (from the code and `shard copies`).** `catalog/create.go` selects the voters before its catalog write. A creation that the crash delays, or whose reply
it loses, starts later with the replaced id as a voter. `node/readiness/gate.go` scans only existing replicas, and each node only until its scan first passes.

**Same mistake (from the code).** `/readyz/stop`, and the drain check in `membership/maintenance.go`, also look only at existing replicas.

**Proposed fix, not checked.** Let the leader of each record shard hold the gate while its queue of creations has a record with a lost, silent or stopping
voter.

**Test.** `test/knownbugs/testdata/readyz_misses_shards_in_creation.py`, which is expected to fail. No fix has been attempted.
