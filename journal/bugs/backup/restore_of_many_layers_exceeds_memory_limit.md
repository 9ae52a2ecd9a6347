# A check or a restore of many layers exceeded the node's memory limit

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** A check of 134 MiB in 24 layers took 1.7 GiB.

**Cause.** A reader holds a chunk of each layer, and only the number of readers was limited.

**Fix.** Each layer records its largest chunk. A node's checks, verifications and loads each get 1/32 of its memory limit, and a larger shard runs alone. The same check takes 289 MiB.

**Test.** `TestShardWaitsForTheMemoryOfItsLayers`.
