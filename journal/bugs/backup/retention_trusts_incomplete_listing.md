# One incomplete listing made retention destroy all earlier backups

Status: fixed

**Found by** an independent check of object stores (a model).

**Symptom.** The earlier backups stayed listed, without their objects.

**Cause.** Retention took the retained backups from one listing.

**Fix.** It lists twice, and asks for each of the ledger's backups that the listing lacks, which costs up to 256 requests.

**Test.** `TestRetentionSurvivesAnIncompleteListingAndRefusesALateRestore`.
