# An import's check makes a source with compact values evict keys

Status: fixed

**Found by** an independent check of the import (a model), on real processes.

**Symptom.** With 56 MiB free and 2,000 streams, `--check` made its source evict about 1,500 keys, and failed only afterwards.

**Cause.** The [earlier guard](import_evicts_source_keys.md) estimated a reply at twice `MEMORY USAGE`. These replies were ten times larger, and compressed lists can have any ratio.

**Fix.** The import refuses every primary with `maxmemory` and an eviction policy, before it reads a key.

**Cost.** Such a source needs a replica or `noeviction`, however much memory is free.

**Test.** `TestSourceEvictsNoKey`.
