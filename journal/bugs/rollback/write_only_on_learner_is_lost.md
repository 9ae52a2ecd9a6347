# A write that only a learner had was lost
Status: fixed

See [the entry on two rolled-back voters](rollback_of_two_voters_ignores_learner.md).
