# An import made its source evict keys, and reported success

Status: fixed

**Found by** an independent check of assumptions about other software (a model).

**Symptom.** A source at 80% of `maxmemory` with `volatile-lru` evicted all 20,000 keys that had an expiry, also with `--check`. The command exited with 0.

**Cause.** A page had 2,000 elements whatever their size, so one reply had 50 MB. Valkey counts replies against `maxmemory`. Nothing read `evicted_keys`.

**Fix.** Three rules. Pages of a large key start with 4 elements, and then follow the observed size, for about 1 MiB. A source that may evict is refused unless it has 8 MiB plus twice its 16 largest reads free, by exact sizes. And the import reads `INFO` every 100 ms and at its end, and fails at any eviction.

**Test.** `TestSourceEvictsNoKey`, `TestEvictionFailsTheImport`, `TestPagesOfLargeElementsAreSmall`.

**Rejected.** Pages alone, sized by the average element: a list takes one reply, and the sizes of a collection's elements can be skewed. Sampled sizes miss that too, as the test's list shows.

**Cost.** Some sources that pages would have spared are refused until their policy is `noeviction`. `MEMORY USAGE ... SAMPLES 0` pauses an evicting source for each large collection. A large key takes up to nine more pages.

**Limits.** The factor of two was too low for compact values, so the import now [refuses every source that may evict](import_evicts_source_with_compact_values.md).
