# Retention in a copied destination deleted the original's regional layers

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** The original still listed its backup as complete, without the layers of its restricted shards.

**Cause.** The copy inherited the namespace, and so cleaned the same directory of the region's destination.

**Fix.** A namespace has a hash of the URL and a random suffix, and is inherited only if the hash matches. The first backup through another URL is therefore a full one,
and retention there only warns of the regional layers of the former one.

**Test.** `TestCopiedAndRenamedDestinationsKeepTheirRegionalLayers`.
