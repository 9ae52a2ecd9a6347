# `recover` found nothing to do for a shard that had lost all its copies

Status: fixed

**Found by** an independent check of the operator's tools (a model), on real processes.

**Symptom.** `status` reported `shards_missing` and advised `sunkv recover`. That printed "the cluster needs no recovery" and exited with 0, while the shard refused all requests.

**Cause.** The plan had only the names that some node holds.

**Fix.** Each node's list also has the names that its audits of the catalog have found without a voter. The command reports each with the advice to drop and restore it, and exits with 1.
The field is optional: `44e360f7` ignores it, and sends none. An audit remembers 1,024 names per catalog shard, so a larger loss needs several runs.

**Test.** `TestClusterPlanListsShardWithoutAnyCopy`, which fails without the fix.
