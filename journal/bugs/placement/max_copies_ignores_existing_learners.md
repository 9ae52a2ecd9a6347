# `max_copies` ignored existing learners

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** Shards were read in six regions. After `--max-copies 3.6`, the cluster stayed at 6 times the data.

**Cause.** The quota limited only admissions and evicted only copies. It missed earlier learners, demoted voters, and learners that had grown.

**Fix.** A node keeps the learners with the most reads per byte that fit its quota, and asks the leaders of the others to remove them. A leader stores that for
a minute, after which a new learner needs an admission. Pins, incoming voters, learners of up to 1 MiB and one oversized shard stay exempt.

**Test.** `TestMaxCopiesRemovesExistingLearners`.

**Cost.** Reads of the evicted shards become remote. The placement state has a new field.
