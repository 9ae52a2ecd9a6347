# An import's check makes a source with noeviction refuse writes

Status: fixed

**Found by** an independent check of the import (a model), on real processes.

**Symptom.** With 32 MiB free and four lists of 60 MB, half of the application's writes got `OOM` during `--check`, which exited with 0.

**Cause.** Replies count against `maxmemory` with any policy, but the guard covered only sources that evict.

**Fix.** The estimate applies to any primary with `maxmemory`, with `--check` or `--match`. It can be too low for compact values, so any run also ends at its first poll, every 100 ms, after the source has refused a write.

**Test.** `TestCheckLeavesMemoryForTheWritersOfItsSource`.
