# A large import filled the disk

Status: fixed

**Found by** an independent check of resource limits (a model), as a lead, and reproduced on real processes.

**Symptom.** With the temporary directory on the data directory's file system of 300 MiB, `demand import` of 324 MB left no free space until it failed.

**Cause.** The body is spooled to a temporary file, which ignored the disk reserve.

**Fix.** The node measures its disk after every MiB, and refuses the import below the reserve of a node without data. In the same run, 148 MiB stayed free.

**Test.** `TestImportStopsReceivingAtDiskReserve`.

**Cost.** Such a node refuses every import of 1 MiB or more, unless the temporary directory has more free space than that reserve, and so is on another disk.
The first fix lacked that exception, which `TestTemporaryFileOnAnotherDiskConsumesNoReserve` covers.
