# A ready node refuses PUBLISH while its region has no slot owners

Status: fixed

**Found by** an independent check of messages (a model), on real processes.

**Symptom.** The only returned node of a lost region served reads and writes, and refused every `PUBLISH`.

**Cause.** The directories of a slot were found from its owner, and the region had none.

**Fix.** [Such a region has directories too](canceled_region_removal_loses_messages.md), from cluster version 6. `hint add` for it still fails.

**Test.** `TestRegionWithoutSlotOwnersLosesNoMessage`.
