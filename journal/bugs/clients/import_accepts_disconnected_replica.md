# An import copied the outdated data of a disconnected replica

Status: fixed

**Found by** an independent check of assumptions about other software (a model).

**Symptom.** 100 of 200 keys arrived, without a warning.

**Cause.** Only a replica that had never been connected was refused.

**Fix.** The link must be up at the start, every 100 ms and at the end. A silent link counts as up for a minute, so the import also waits until the replica has received something after its start.

**Test.** `TestReplicaNeedsItsLink`, `TestReplicaWithSilentLinkIsNotRead`.

**Cost.** An import from the replica of an idle primary starts up to 10 s later.

**Limits.** A replica does not know its lag. One that is still applying earlier writes causes only the warning about a written source. The guide says how to exclude that.
