# `recover` reported success before the catalog had found the shards without a copy

Status: fixed

**Found by** an independent check of the operator's procedures (a model), on real processes.

**Symptom.** Three of five nodes lost their disks, with all voters of a shard and the catalog's quorum. `sunkv recover --force` exited with 0, and a second run found that no recovery was needed. The shard was reported missing only up to 10 s later.

**Cause.** Only the catalog's audits know of such a shard. They need its leaders and two rounds, and the command used the plan from before the catalog's recovery.

**Fix.** A plan says whether an audit is pending. The command waits for that after its recoveries, and before it accepts an empty plan. It then handles the further missing shards, without `--force`, since the operator has not confirmed them.

**Test.** `TestRecoverNamesShardThatALaterAuditFinds` fails without the fix. `TestClusterPlanIsPendingUntilItListsShardWithoutAnyCopy` checks the plan's new fields. The finder's script passes.

**Cost.** While nodes of three regions are lost or silent, the command takes up to about 20 s longer. It fails if the audits take over a minute. `status` still lists such a shard only after them.
