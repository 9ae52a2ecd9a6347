# After a catalog recovery during a replacement's switch, the name read as empty

Status: fixed

**Found by** an independent check of recoveries (a model), from the code. It was then reproduced in virtual time.

**Symptom.** All copies of the catalog were lost just after the live shard had renamed itself. After the recovery, reads of the name returned nothing, and a write would have created a new shard.

**Cause.** The rebuild found only the archive's name and the incoming one. The switch continues only from the name's record, and otherwise erases that of the successor.

**Fix.** A replica that is in a switch also counts as evidence for its base name. A successor or a drop has a later incarnation, and prevails.

**Test.** `TestCatalogRecoveryDuringASwitchKeepsTheName`.
