# A low change limit cut the handoffs of a shutdown

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** With `--max-concurrent-changes 4`, a node with 600 leaders still had 286 after its drain of 15 s. Writes at other nodes failed.

**Cause.** The limiter of placement steps also applied to a shutdown.

**Fix.** The steps of a node that shuts down, and those that withdraw its read leases elsewhere, go first and have a limit of at least 256.

**Test.** `TestShutdownIsExemptFromLowChangeLimit`.

**Cost.** A shutdown can exceed a configured limit below 256.
