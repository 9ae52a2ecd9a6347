# Remove lost node leaves two regions

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** A cluster of three regions loses one. The operator follows "Lose a region" ("and then remove the lost nodes"). `node remove` exits with 0 and
leaves two regions. Before the removal new shards were created. After it, every first write gets `TRYAGAIN ... a new shard needs two live regions out of three,
but 2 of 2 are live`. If the node returns on its intact disk, it deletes its replicas and exits.

**Cause.** `internal/control/membership/clusterstate/edit.go:138` checks the number of regions only `if IsActive(target)`. `catalog/voters.go` then finds no
third voter.

**Same mistake (from the code).** `AdmitNode` lets an empty node with an existing name and another `--region` replace the last node of a region. `chooseVoters`
fails in the same way for a restricted or dropped name, or a recovery, one of whose three allowed regions was removed.

**Proposed fix, not checked.** Refuse to remove the last listed node of a region, whatever its status, if fewer than three regions would be listed.

**Test.** `test/knownbugs/testdata/remove_lost_node_leaves_two_regions.py`, which is expected to fail. No fix has been attempted.
