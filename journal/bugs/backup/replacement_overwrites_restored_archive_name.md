# A replacement gave its archive the name of a restored one

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** After a rollback of all disks and a restore, the named archive was another shard, and the name could not be dropped.

**Cause.** The switch overwrote the record of the archive's name.

**Fix.** A replacement refuses a taken name before its load and before its switch. A restore that creates the name during the switch itself is not detected.

**Test.** `TestReplacementRefusesATakenArchiveName`.
