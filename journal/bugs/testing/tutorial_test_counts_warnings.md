# The test of the tutorial allowed only one warning about a silent node

Status: fixed

**Found by** an independent check of intermittent tests (a model), which paused nodes during the test.

**Symptom.** `TestSecuredClusterChatBackupAndRestore` failed in CI, and in 3 of 12 runs with pauses. Whether CI had the same trigger is unknown.

**Cause.** It expected "frankfurt-1 does not answer" exactly once. `init` and the first `status` correctly print that too if the node stalls for 2 s.

**Fix.** The four other results must match exactly, as before. The warning must appear between the two that enclose the node's failure, and may appear elsewhere.

**Test.** That test.
