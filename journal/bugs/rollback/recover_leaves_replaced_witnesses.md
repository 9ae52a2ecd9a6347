# `sunkv recover` left replaced witnesses in force

Status: fixed

**Found by** an independent check of the operator's procedures (a model), on real processes.

**Symptom.** Two of four nodes got empty disks at once. `sunkv recover`, `status` and the probes found nothing wrong, but a survivor's next restart cost it its id and blocked repair. No release had this bug.

**Cause.** Since [successors substitute](../recovery/recovery_forgets_predecessor.md) for replaced witnesses, no contact waited for the former directories. The change of witnesses still did, and nothing reported that.

**Fix.** A change that replaced nodes have blocked for 4 s is a rollback wait, so `status` names them and `sunkv recover` gives them up. `/readyz/stop` also checks the stored witnesses. No quorum has changed.

**Test.** `TestWitnessChangeThatReplacedNodesBlockIsReported` failed before.

**Cost.** None.
