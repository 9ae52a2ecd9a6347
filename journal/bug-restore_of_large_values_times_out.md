# On a slow link, a restore of large values makes no progress, and live writes fail

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** Restore 20 shards with one 1 MB value each, at a node outside their home region, over 5 Mbit/s links with a correct `link_mbit_s`. One such shard
of 25 MB restored at 20 Mbit/s.

**Symptom.** The command still prints `0 of 20 shards` after 150 s, when the script ends it. 4 of 385 and 6 of 340 writes to another shard failed. The control
takes 47 s, and none fails.

**Cause (from the code, not traced).** internal/control/lifecycle/upload.go:51-57 cannot split a record, so it crosses each link as one message, and in Raft as
replication traffic. `runCommand` (command.go:30) resends the whole load after its fixed 5 s timeout, or the load queue's 4 s, without a new permit. The CLI
then repeats the whole batch.

**Proposed fix, not checked.** Split large records across loads, scale the timeouts with size and rate, and charge each resend.

**Test.** `test/knownbugs/testdata/restore_of_large_values_times_out.py`, which is expected to fail. No fix has been attempted.
