# Change limit cuts shutdown handoffs

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** `sunkv dev`, `settings --max-concurrent-changes 4`, 600 shards led by tokyo-1, writers in singapore, and SIGTERM to tokyo-1. 24 writes fail, and 36
to 38 take over 1 s. In a plain cluster the log said `handoffs ended remaining_leader_count=286` after 15.5 s, and `/readyz/stop` had answered 200.

**Cause.** `controller/limiter.go` `admitChange` also limits the handoffs of a shutdown, and `controller/drain.go` gives up after `DrainTimeout`.

**Proposed fix, not checked.** Exempt transfers from the limiter while the node shuts down, or give them their own larger limit.

**Test.** `test/knownbugs/testdata/change_limit_cuts_shutdown_handoffs.py`, which is expected to fail. No fix has been attempted.
