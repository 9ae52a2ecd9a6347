# An import raised a stream's last id, and reported success

Status: fixed

**Found by** an independent check of the import (a model), in 1 of 583 random streams.

**Symptom.** `XSETID` had lowered the last id of a trimmed stream below one of its pending ids. The copy had that pending id as its last, and the import exited with 0.

**Cause.** The import creates a pending id with `XCLAIM`, which needs its entry. Adding that entry raises the last id, and sunkv's `XSETID` never lowers it.

**Fix.** Such a stream counts as a key that sunkv cannot store. The check names it with both ids, and the import fails before its first write, unless `--skip-unsupported` omits the key.

**Rejected.** An exact copy needs a lower last id, although trimmed entries up to it may still await deletion, and readers may have passed it.

**Cost.** The operator must raise the last id at the source, or acknowledge the ids above it.

**Test.** `TestStreamWhoseLastIDIsBelowAPendingIDIsNamed` fails without the fix.
