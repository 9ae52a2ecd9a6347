# Max copies ignores existing learners

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** 36 shards of 2 MB are read in all six regions. The operator then sets `--max-copies 3.6`.

**Symptom.** The cluster stays at 6.0 times the data, and `status` says healthy. No learner is removed. None is pinned, under repair or small (1 MiB). With the
limit set before the reads, one run reached 4.76, probably because demoted voters stay as learners without an admission.

**Cause.** `quota.enforce` (internal/replication/staging/quota.go) evicts only copies, and limits only new admissions. Nothing tells a leader that a node's
learners exceed its quota, and `chooseLearners` (internal/placement/planner/learners.go) keeps every lease holder. By the code, learners that were added while
small and then grew escape too.

**Proposed fix, not checked.** Report the excess to the leaders, which remove the learners with the fewest reads per byte. Otherwise document the exception and
warn in `status`.

**Test.** `test/knownbugs/testdata/max_copies_ignores_existing_learners.py`, which is expected to fail. No fix has been attempted.
