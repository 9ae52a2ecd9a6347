# An interrupted check could not be repeated

Status: fixed

**Found by** an independent check of the operator's tools (a model), on real processes.

**Symptom.** The second `shard check` exited with 1 until the first had ended, and never showed its result.

**Cause.** The check continues on the node, which refused every further request for that shard.

**Fix.** An equal request follows the running check. One with another `--keep` is still refused.

**Test.** `TestRepeatedRequestFollowsTheRunningCheck` failed before the fix.

**Cost.** None.
