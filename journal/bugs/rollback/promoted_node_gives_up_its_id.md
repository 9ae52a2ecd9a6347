# A node that has just become a voter gives up its id, and its shard loses the quorum

Status: partly fixed

**Found by** the simulator, once its check of abandoned ids was made stricter.

**The check.** It had two gaps. It skipped shards without a known leader and counted lost voters toward a quorum. And it ran only for undamaged volumes, which gave up an id in none of 3,000 seeds.
It now runs for every unverifiable id, and requires a quorum of voters that are neither lost nor given up. Random faults reached it in 3 of the 1,471 likeliest among 8,000 seeds, because the simulated operator accepts a loss first.
`TestInterruptedReplacements` therefore kills two nodes on new disks during their admission, and delays the operator. Over half of its seeds give up an id.

**Symptom.** In 4 of its first 1,000 seeds, a shard with one lost voter was left without a quorum.

**Cause.** The node was a learner when its leader confirmed a quorum without it. While the checks of its other shards went on, it replaced a healthy voter. It then gave up its id.

**Fix.** As its last step, the node compares the voters of each shard in which it votes with those that were checked, and starts again if they differ.
2,000 seeds then passed. `TestUnverifiableNodeThatBecomesAVoterKeepsItsID` fails without the fix.

**What remains.** A leader can start that swap in the last round trip before the node gives up its id, or just after it. That equals the loss of the incoming voter's disk at that moment. It needs a swap of a healthy voter while another is lost,
which the simulator's random changes make. Whether the planner does was not examined. A leader that refused such a swap would close the gap, and is not built.
