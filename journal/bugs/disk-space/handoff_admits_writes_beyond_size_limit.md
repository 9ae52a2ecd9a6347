# Each handoff admitted writes beyond the size limit

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** 24 handoffs let a shard grow from 1.1 to 3 MB under a limit of 1 MiB.

**Cause.** Only a leader checked the size limit and the disk reserve, but a candidate queues writes too.

**Fix.** Every replica that can queue a write makes both checks.

**Test.** `TestCandidateRefusesGrowthAtTheSizeLimit`.
