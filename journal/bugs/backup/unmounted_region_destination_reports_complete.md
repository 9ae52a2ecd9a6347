# A backup to an unmounted region destination was complete

Status: fixed

**Found by** an independent check of object stores (a model).

**Symptom.** Its only layer was on the leader's local disk.

**Cause.** Only the node of the partition looked for a layer, and that could be its writer.

**Fix.** The coordinator writes a marker to each destination, which each node must find before it writes there.

**Test.** `TestRegionDestinationThatNodesDoNotShareFails`.
