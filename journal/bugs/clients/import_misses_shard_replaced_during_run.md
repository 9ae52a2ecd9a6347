# An import succeeds although a shard was replaced during its run

Status: fixed

**Found by** an independent check of the import (a model), by reading. It was shown only in the test.

**Symptom.** The keys that were copied before a drop, a replacement or a recovery could be missing, and the command exited with 0.

**Cause.** A shard's id was compared only when a run resumed.

**Fix.** The import compares each id again after its last write, and fails if it has changed. The cost is one admin request per shard.

**Test.** `TestShardThatIsReplacedDuringTheRunFailsTheImport`.
