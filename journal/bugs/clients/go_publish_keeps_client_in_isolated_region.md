# A publishing Go client stayed in an isolated region

Status: fixed

**Found by** an independent check of the later fixes (a model).

**Symptom.** Its messages reached no other region, and each write waited 1.8 s.

**Cause.** `PUBLISH` needs no quorum, and its success reset the node's count of failures.

**Fix.** Each refusal also starts the [probe of the regions](go_client_short_deadline_stays_in_isolated_region.md), whose result applies to all commands.

**Test.** `TestPublisherFollowsWritesOutOfAnIsolatedRegion`.

**Cost.** At most one series of reads a second during refusals.
