# A repeated recovery denied that a copy exists

Status: partly fixed

**Found by.** An independent check of recovery (a model), on real processes.

**Symptom.** A loading successor lost its quorum. The repeated `shard recover` said that no complete copy exists, and advised a drop, which
deleted the intact predecessor.

**Cause.** `planRecovery` looked at the predecessor only if the successor had a quorum.

**Fix.** The successor is [replaced](bug-resumed_recovery_refuses_newer_copy.md), with or without a quorum. If really no copy answers, the
error first advises starting the silent nodes.

**Test.** `TestRepeatedRecoveryReplacesSuccessorsWithoutQuorum`.

**Cost.** As in the linked entry.

**What remains.** Nothing is lost, but the original schedule now ends in a rollback wait. Of the surviving node's five witnesses, two are
down and one has lost its disk, so it cannot open contact with the replacement, the only other live node in the allowed regions. The error
names the ways out: start a silent node, or run `node accept-loss`. `shard recover` must not waive those witnesses by itself: they are a
majority, which could later confirm a rolled-back disk of that node for all its shards.
