# A trailing slash in the URL left regional layers forever

Status: fixed

**Found by** an independent check of the fixes of backups (a model).

**Symptom.** After one backup to `URL/`, `--keep` never deleted a restricted shard's earlier layers. This was never released.

**Cause.** The namespace had a hash of the URL's text, and retention cleaned only the job's own namespace in a region's destination.

**Fix.** The hash is that of a normalized URL. Retention cleans each expired namespace of its URL, and warns of the others.

**Test.** `TestCopiedAndRenamedDestinationsKeepTheirRegionalLayers`.
