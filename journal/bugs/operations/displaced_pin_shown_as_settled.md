# A pinned shard that a cut link had displaced was shown as settled

Status: fixed

**Found by** the project's own runs, and again by an independent check of the dashboard (a model).

**Symptom.** The leader left its pinned region to avoid a cut link, as intended. `shard show` and the dashboard said "settled", and no warning named the pin.

**Cause.** `findBlocked` knew only two reasons for an unserved pin: a region without a live node, and a voter change that cannot finish.

**Fix.** The cut link is a third. The shard is not settled, and `status` has `pin_blocked`.

**Cost.** None.

**Test.** `TestPinThatACutLinkDisplacesIsNotSettled`.
