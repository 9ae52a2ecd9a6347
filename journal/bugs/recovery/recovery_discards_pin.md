# A recovery discards the shard's pin without saying so

Status: open

**Found by** an independent check of recoveries (a model). Its figures and line numbers are of 44e360f7. No fix has been attempted.

- **Trigger:** a pinned shard loses two disks, and the operator runs `shard recover` at a node of another region.
- **Symptom:** the new shard has no pin, and is led from the region of `--admin`. The plan, the output and docs/operations/recovery.md do not mention it. A replacement and a backup job both keep pins.
- **Cause:** `planSuccessor` (internal/control/recovery/recover.go:203) builds the settings from the allowed regions alone, although the source's `Settings.Placement` has the pin.
- **Repeated:** 3 of 3. Control (one disk is lost): still pinned, exit 0.
- **Untried fix:** copy the source's pin if its regions are allowed, as `applyReplacement` does, or name it in the plan.

**Test.** `test/knownbugs/testdata/slow/recovery_discards_pin.py`.
