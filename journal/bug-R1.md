# R1: a write that only a learner had was lost
Status: fixed

See [bug-rollback_of_two_voters_ignores_learner.md](bug-rollback_of_two_voters_ignores_learner.md).
