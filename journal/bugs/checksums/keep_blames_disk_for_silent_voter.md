# A blocked rebuild was blamed on disk space

Status: fixed

**Found by** a review of the fixes (a model), and by an independent check of the operator's tools (a model) on real processes.

**Symptom.** With one voter down, `shard check --keep` reported that the rebuild of another needed free disk space.

**Cause.** A voter is rebuilt only while the other two can commit, but every failed rebuild had the same message.

**Fix.** The message names the absent voter. In a background check, it also mentions an existing archive, which prevents that rebuild too.
Learners are now rebuilt first, since the blocked voter had also ended the check before the learner that replaces the absent one.

**Test.** `TestBlockedRebuildNamesTheAbsentVoter` and `TestBlockedRebuildOfVoterDelaysNoLearner` failed before the fix.

**Cost.** None.
