# A scenario clock without origins broke the overview

Status: fixed

**Found by** an independent check of the admin API (a model).

**Symptom.** After a patch with only `day_seconds`, `/v1/overview` and `shard show` failed at every node.

**Cause.** The origins were not validated, and the conversion overflowed.

**Fix.** A running scenario clock needs both origins and a day of at least 1 s, and stops after 100 years.

**Test.** `TestScenarioClockNeedsOriginsAndABoundedSpeed` and `TestScenarioTimeDoesNotOverflow`.

**Cost.** None.
