# A resumed import from a resynchronized replica prints no warning

Status: fixed

**Found by** an independent check of the import (a model), on real processes.

**Symptom.** The primary changed between two runs, and the replica got a full synchronization. The import kept the outdated keys of the first run, without a warning. A replica of a Valkey cluster could not be imported at all.

**Cause.** Loading a primary's snapshot changes none of the counters that the checkpoint stores. A cluster's replica answers `MOVED` until it gets `READONLY`.

**Fix.** Every resumed import from a replica warns, and the import sends `READONLY` to a cluster's replica.

**Test.** `TestResumedImportFromAReplicaReportsAChange`, `TestReplicaOfAClusterIsImported`.
