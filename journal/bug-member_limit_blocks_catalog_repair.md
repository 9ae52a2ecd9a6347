# Member limit blocks catalog repair

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** 12 regions of one node; one catalog voter's disk is replaced. All 16 record shards stay degraded, `/readyz` is 503 after 90 s, and `repair_blocked`
is not raised. The log repeats `placement step was refused ... a shard has at most 12 members, not 13`.

**Cause.** `replica/members.go:15` (`maxMemberCount = 12`), `controller/catalog_readers.go` (a learner in every region), and `controller/steps.go`
`planMemberChange`, which adds all learners in one step without regard to the limit. A refusal is retried after 30 s and is not counted for `repair_blocked`.

**Same mistake in six regions (1 of 2 runs).** Growing from one to three nodes per region, 0.7 s apart and with 50 to 170 ms round trips, logged 16 such
refusals. One record shard was still refused about 35 s later; it had settled after 70 s.

**Proposed fix, not checked.** Cap the additions of a step at the free positions, repair first; cap the catalog's learners.

**Test.** `test/knownbugs/testdata/member_limit_blocks_catalog_repair.py`, which is expected to fail. No fix has been attempted.
