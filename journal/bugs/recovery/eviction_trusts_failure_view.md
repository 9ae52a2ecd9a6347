# The last copy of a write expired before its node knew of any failure

Status: fixed

**Found by** a simulator sweep (a model): seed 7208705 of `TestMixedVersions` at `b02e58ec`. `3fe0432` has the bug too.

**Symptom.** Six of seven nodes were restored from snapshots while the seventh was isolated, so only its retained copy had a shard's last two writes.
That copy expired 1 s after the isolation had ended, and every salvage lacked those writes. Eviction for space or for the quota used the same check.

**Cause.** A node asked the shard's leader only if it knew of failed nodes in two regions, and otherwise assumed a quorum. In that seed it suspected only the two other nodes of its own region.
It did not know yet that the restored nodes of two more regions had abandoned their ids. A node that resumes from a pause has an outdated view too, so the bug needs no restore.

**Fix.** Every eviction and expiry of a complete copy needs the leader's confirmation. That is valid for 5 s from the request, by the monotonic clock.
Before, a timer ended it, and after a pause the next round of evictions could run before that timer.

**Test.** `TestLastCopyDoesNotExpireBeforeFailuresAreKnown` fails at `3fe0432`. It and `TestLastCopyDoesNotExpireWithConfirmationFromBeforePause` each have a mutant.

**Cost.** An eviction takes a lookup and a call, and happens about 1 s later. A node evicts at most about 1,000 copies per second (reasoned).
A copy stays for as long as its shard's leader is unreachable, also on a nearly full disk.

**Limit.** Voters can still lose their disks between the confirmation and the deletion. No check can close that interval.
