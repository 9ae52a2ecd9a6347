# A resumed import creates a dropped shard in the wrong region

Status: fixed

**Found by** an independent check of the import (a model), on real processes.

**Symptom.** A shard that was dropped between two runs got its home in the region of `--admin`.

**Cause.** The deletion of the earlier run's temporary keys was a write, which created the shard before the import did.

**Fix.** The import deletes a temporary key only if it exists.

**Test.** `TestResumedImportCreatesADroppedShardBeforeItsFirstWrite`.
