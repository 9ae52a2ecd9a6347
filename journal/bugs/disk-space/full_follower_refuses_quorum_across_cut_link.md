# A follower with a full disk refused its quorum beside a cut link

Status: fixed

**Found by** an independent check of the [limit on catch-ups](repeated_catch_ups_fill_follower_disk.md) (a model), on real processes.

**Symptom.** One follower had 15 MiB free, and the link between the leader and the other follower was cut. Every `DEL` got `UNKNOWN`.

**Cause.** `mustKeepFlushSpace` concluded that the other voters could commit, because both answered this follower.

**Fix.** A voter counts only if the leader reaches it too. [The related bug](full_follower_never_rejoins_quorum.md) has the cost.

**Test.** `TestLaggingFollowerWithoutFlushSpaceRejoinsTheQuorum` failed before the fix.
