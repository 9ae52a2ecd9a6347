# The policy static-readers ignored the daily move limits

Status: fixed

**Found by.** An independent check of placement and hints (a model).

**Symptom.** Alternating hints caused 20 voter swaps and 20 new learners in a minute, against limits of 12 and 16 a day.

**Cause.** The limits applied only to the policies that follow live demand.

**Fix.** They apply to `static-readers` too. The return of a voter to the home region is exempt, since no forecast causes it.

**Test.** `TestStaticReadersObeysTheMoveLimits`.

**Cost.** At the limits, a new region reads remotely until they allow a move.
