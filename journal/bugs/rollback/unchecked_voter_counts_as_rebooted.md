# A voter that had never been checked counted as rebooted
Status: fixed

An independent check (a model) found this in the first version of [another fix](rollback_of_two_voters_ignores_learner.md).
Its first memory id counted as a reboot, so a shard waited for a stopped learner. The same rule ends both waits, and `TestSeparateRebootsWaitForNoLearner` tests it.
