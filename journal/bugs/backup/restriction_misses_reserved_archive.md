# A restriction or a drop missed an archive that a restore had only reserved

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** The job then loaded the archive in an excluded region, or for a dropped name.

**Cause.** The list of detached shards omitted reserved names, and an archive took the regions of its header.

**Fix.** A drop releases such names. A restored archive stays within the present regions of its base name, which are read again after its load.

**Test.** `TestReservedArchiveIsListedAndFollowsARestriction`.
