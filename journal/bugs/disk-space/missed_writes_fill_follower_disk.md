# A follower's missed writes filled its disk

Status: fixed

**Found by** an independent check of disk limits (a model).

**Symptom.** A follower missed 40 MB of `SET`s, restarted with 30 MiB free, and exited within a second with `no space left on device`.

**Cause.** Each append was compared alone with the same measurement of the free space. Appends of up to 64 KiB were not compared at all.

**Fix.** All followers of a node count the backlog that they took in the last 3 to 6 s against the budget. The last append of a backlog has a
[larger budget](small_backlogs_fill_follower_disk.md). A
follower whose backlog does not fit [copies the state](full_follower_never_gets_deletions.md) once that does.

**Test.** `TestMissedWritesShareOneReadingOfTheFreeSpace` failed before the fix.

**Cost.** Reasoned: a backlog of more than half of the free space is taken in steps, several seconds apart.
