# Node remove hangs after new id

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** During `node remove mumbai-2`, that node crashes and restarts on an empty directory. The removal is silently cancelled: the node is `live` and its
replicas come back. The command waits on (`mumbai-2 holds 14 replicas`; stopped after 60 s), and on SIGINT says "the removal of mumbai-2 continues".

**Cause.** `clusterstate/edit.go:80`: `AdmitNode` gives a successor its predecessor's name and position, but the status active. `cmd/sunkv/members.go`
`waitForRemoval` detects a cancellation only by seeing the health `lost`.

**Same mistake (from the code).** A new id after a rollback or a torn last write; a node that is lost and returns between two polls.

**Proposed fix, not checked.** Let the successor inherit the status draining, and make the command exit with 1 when the node is `live`.

**Test.** `test/knownbugs/testdata/node_remove_hangs_after_new_id.py`, which is expected to fail. No fix has been attempted.
