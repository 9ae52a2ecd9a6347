# A shard stops if its quorum needs a full follower that lacks large writes

Status: open

**Found by** a review of the cost of the [previous fix](full_follower_never_rejoins_quorum.md) (a model).

**Symptom.** A follower missed 12 MB of writes, and returned with 10 MiB free. Another voter then failed. A minute later, a `DEL` still timed out, although two voters reached each other
and a nearly full disk should serve deletions. The shard resumes once that disk has space.

**Cause.** A deletion commits only when two voters have it and all earlier writes. Below half of its reserve, a follower copies the state only if the shard has not grown, and the changes take at most
an eighth of its free space, or about a fortieth if a flush needs that space.

**Fix.** None exists for changes that exceed the free space: the follower cannot store them, and acknowledging without them would leave later writes usable in only one region.
Four times the budget for smaller changes was tried in virtual time only, and undone. It broke no test of disk space, and left this test failing, whose changes exceed the free space.
Each byte is written four times, to the log and the tables by the spool and again by its merge, so at most twice the present budget could fit (reasoned). A flush that does not fit stops the node.

**Test.** `TestDeletionWithFullFollowerThatLacksLargeWrites` in `test/protocol` is expected to fail. It also requires the shard to resume once there is space.
