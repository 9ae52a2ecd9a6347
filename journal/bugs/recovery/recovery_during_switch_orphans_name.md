# A recovery during a switch deleted the shard that had the name

Status: fixed

**Found by** an independent check of the operator's tools (a model), on real processes.

**Symptom.** Two voters lost their disks in the last half second of a `restore --replace`. After `sunkv recover`, the name had the id of a deleted shard, and refused all requests. The restored data was in a shard that no client could address, and the advised forced drop would have deleted it.

**Cause.** The catalog then has the successor under both its incoming name and its base name, and its replica reports the former. The recovery of that name deleted the shard that the other record still had.

**Fix.** `sunkv recover` recovers the base name in place of such an incoming name, and `shard recover` refuses the latter. A recovery of the base name erases the incoming record after its fence.

**Test.** `TestRecoveryOfTheIncomingNameOfASwitchedShardKeepsTheBaseName` failed before.
