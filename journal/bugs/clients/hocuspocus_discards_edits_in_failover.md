# Hocuspocus silently discards the edits of documents that are closed during a failover

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** 4 to 6 of 60 documents that were closed during a failover were empty, and no call had failed.

**Cause.** The Redis extension takes every error of its lock for "another instance is storing", skips the store, and unloads the document. A longer deadline would only move that to longer outages.

**Fix.** The guide's [extensions take no lock](hocuspocus_discards_concurrent_edit.md), so a store does not depend on sunkv.

**Test.** `TestGuideRecipesLoseNothingDuringFaults`, with `hocuspocus-faults.mjs`.
