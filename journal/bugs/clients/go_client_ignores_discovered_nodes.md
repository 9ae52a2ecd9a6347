# The Go client did not try its region's other nodes

Status: fixed

**Found by** an independent check of the Go client (a model).

**Symptom.** When the only node that it had used stopped, all commands failed.

**Cause.** Only the owners of requested slots were added to the region.

**Fix.** Every node of a fetched slot map is added.

**Test.** `TestClientFailsOverToADiscoveredNode`.

**Cost.** None: connections are opened on demand.
