# Swapped data directories raised no warning

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** Two nodes ran on each other's directories. `status` was healthy, and `node remove` of one stopped the other process.

**Cause.** The cluster refused both changes of name, but a refusal was reported only for a node that was not a member.

**Fix.** Such a node is not ready, and its cause names the directory's owner, so `status` reports `node_not_ready`. `node remove` refuses a member whose process
has another name.

**Test.** `TestNodesOnSwappedDisksAreNotReady` and `TestNodeRemoveFailsUnlessItsTargetDrains`.

**Cost.** The two nodes are not ready until they restart on their own directories. Their replicas keep working.
