# A recovery discarded the shard's pin

Status: fixed

**Found by** an independent check of recoveries (a model).

**Symptom.** A pinned shard lost two disks. After `shard recover` it had no pin, and was led from the region of `--admin`.

**Cause.** The successor's settings were built from the allowed regions alone.

**Fix.** The successor is created with the pin of the newest remaining replica, within its allowed regions.

**Limits.** A retained copy has no pin, so a recovery without any replica still loses it.

**Test.** `TestRecoveryKeepsThePinWithinTheAllowedRegions`.
