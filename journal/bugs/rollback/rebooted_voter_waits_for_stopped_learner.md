# A rebooted voter waited for a stopped learner
Status: fixed

An independent check (a model) found this in the first version of [another fix](rollback_of_two_voters_ignores_learner.md).
Any reboot of another voter during its absence counted as a joint one. `TestSeparateRebootsWaitForNoLearner` shows it.
