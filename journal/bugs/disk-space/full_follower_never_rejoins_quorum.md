# A follower with a full disk never rejoined its quorum

Status: fixed

**Found by** an independent check of the [previous fix](repeated_catch_ups_fill_follower_disk.md) (a model), on real processes.

**Symptom.** A follower had 15 MiB free and a write-ahead log of 14 MiB. After one `DEL` and the failure of another voter, a shard of 50 bytes accepted no deletion.
A cut link between the other two voters had the same effect, even without the `DEL`.

**Cause.** The follower kept all its free space for a flush. If a quorum needed it, it took uncommitted entries, but neither the committed entry that it had refused nor a copy of the state.
It also counted on voters that it could reach, but the leader could not.

**Fix.**
- Followers that a quorum needs share a quarter of the free space for small backlogs and catch-ups. That budget is renewed only once the disk has as much beside the flush.
- A voter that is silent or slow for the leader does not count towards a quorum without the follower.

**Tests.** All nine cases of `TestLaggingFollowerWithoutFlushSpaceRejoinsTheQuorum` failed before the fix. `TestChargesExhaustTheQuorumHeadroom` checks the bound.

**Cost.** Reasoned: a later flush has up to a quarter less space. A follower that has missed changes of more than about a fortieth of its free space still waits for more space.
A flush instead of the budget was not tried, since one that does not fit stops the node.
