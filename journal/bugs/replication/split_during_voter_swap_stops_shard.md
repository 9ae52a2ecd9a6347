# A split during a voter swap stops the shard

Status: partly fixed

**Found by** the project's own black-box tests (a model), recorded in [independent-check.md](../../independent-check.md).

**Symptom.** Under `-faults all`, a shard acknowledged no write for the 8 s of a split between two halves of the regions. Once, `shard pin --wait` did not return for 120 s; that has not recurred.

**Cause.** A build that logged each configuration showed it in four runs. A swap from the voters A, B, C to A, B, D needs both majorities, and the split had A and C on one side and B and D on the other.
In three runs the swap was under way when the split began. In the fourth, the leader started it 160 ms later, before any heartbeat had revealed the split.

**No regression.** With round trips of 100 ms in virtual time, a split stops the shard if it begins from 400 ms before a swap to 200 ms after its start, at `50749f6` too.
The schedule of seed 41 probably hits that period now because a learner's checksum is compared first.

**Fix.** A swap starts only once its incoming voter has echoed a message of the last round trip and 120 ms. That removes most of the first 400 ms.

**Still open.** A split that begins within about two round trips of a swap stops that shard until it ends. No protocol avoids this. Before the swap only A and C may serve alone, and after it only B and D.
Some last message across the split entitles B and D. A and C cannot tell whether it arrived, so they must have stopped before they sent it. If it is lost, neither side serves.

**Test.** `TestNoSwapStartsInAnUndetectedSplit` in `internal/placement/controller`. `TestSplitDuringAVoterSwap` in `test/protocol` is expected to fail.
With the fix, the schedule of seed 41 had a gap in 1 of 2 runs.

**Cost** (reasoned). A swap over an idle link starts one round trip later, and over a congested one up to 1 s later.

**Workaround.** Restore a link between the two sides.

**Review** by an independent check (a model), from the code. The argument covers only the round trip around the entry that leaves the joint configuration. B and D cannot serve alone before that entry exists, but `finishChange` proposes it as soon as A and C have committed the joint one.
It proposed to let A and C continue alone until B or D has acknowledged the joint entry.

**Failed attempt.** In a prototype, the leader applied the joint entry, but kept the old quorum for commits and for its lease until that acknowledgement, and only then passed the change to Raft and proposed the second entry.
With round trips of 100 ms, a split began at 13 offsets from 0 to 300 ms after the swap's start. It stopped the shard from 0 to 200 ms before, and from 75 to 200 ms with the prototype. `TestSplitDuringAVoterSwap` still failed.
The tests of swaps and 400 simulator seeds passed. It was not kept: two thirds of the period remain, and the leader's quorum then differs from that of its applied configuration, for which the lease rules have no proof.
