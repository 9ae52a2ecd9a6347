# The pacing of a backlog delayed a failover

Status: fixed

**Found by** an independent check of the core (a model), on real processes. The [pacer](new_learner_backlog_floods_link.md) had caused it.

**Symptom.** With `link_mbit_s` far below the real capacity, a failover that needed a lagging voter took 8.3 s instead of 2.0 s.

**Cause.** The pacer started at half of the configured capacity, and needed about a second to double its rate.

**Fix.** While commits wait for a backlog, the pacer starts at the configured capacity, and doubles after each timely echo until one is 50 ms late.

**Test.** `TestBacklogThatAQuorumNeedsFollowsTheRealCapacity` failed before the fix. With 7 MB missed, and a setting of 10 for 1,000 Mbit/s, it takes 3.9 s instead of 8.1 s.

**Failed attempt.** Sampling the first append after each doubling showed an overload too late. A link that really had 10 Mbit/s got a queue of 2.8 s. It now gets 0.6 s.

**Cost.** With a correct setting, that failover takes 2.3 s. The difference is the time to find the capacity.
