# Swapped disks raise no warning

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** mumbai-1 and mumbai-2 start on each other's directories. Both answer `/readyz` 200 and `status` is healthy; only the log says `the cluster refuses
this node`. `node remove mumbai-2` then stops the process that runs as `--name mumbai-1`, so "erase its directory afterwards" would erase the node that has just
received all of the region's replicas. Reads stayed right in a run with swaps in three regions.

**Cause.** `clusterstate/edit.go` `AdmitNode` refuses both renames, each because of the other, so the stored names and addresses stay swapped.
`membership/service.go` `FindUnreadyCause` and `bootstrap/join.go` `ListJoiningNodes` report a refusal only for unlisted ids.

**Proposed fix, not checked.** Raise `node_not_admitted` for a listed node whose update is refused, or refuse to start under a name that another listed id has.

**Test.** `test/knownbugs/testdata/swapped_disks_raise_no_warning.py`, which is expected to fail. No fix has been attempted.
