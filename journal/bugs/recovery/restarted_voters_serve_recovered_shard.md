# Restarted voters served a recovered shard
Status: fixed

**Found by** an independent check of the operator's procedures (a model).

**Symptom.** Two of three nodes were stopped and replaced, and `sunkv recover` completed. Later both old processes started while the survivor was down. They returned old values, and acknowledged a write that was then deleted.

**Cause.** A fence is stored by at least half of a node's witnesses, and a warm boot needed only half of them too. With two or four witnesses, those halves need not intersect, so the old nodes verified each other.

**Fix.** Half of the witnesses suffice only if their own boots are verified. Otherwise a warm boot needs a majority, like a cold one. A witness also passes on the fence sequence that it has heard of and not stored yet.

**Rejected.** Always requiring a majority would block every process restart in a cluster of three with one node down.

**A variant.** The four replaced nodes of two regions were a majority of each other's witnesses, and knew no address of their successors. Once a cluster has had a recovery, each successor now dials
its predecessors' last addresses four times a second, until another node answers there, and sends them the fence sequence. A boot waits 1.25 s for that if a witness is silent and all others have just restarted.
Old nodes that neither a survivor nor a successor reaches in that time are behind a partition, which is ["Unreachable voters outlive a recovery"](unreachable_voters_outlive_recovery.md), and [stop when it ends](late_fence_announcement_is_ignored.md).

**Tests.** `TestRestartedWitnessesDoNotVerifyEachOther`, `TestRestartedWitnessRelaysFence` and `TestReplacedNodesServeNoRecoveredShard`.

**Cost.** A restart of all nodes but some takes 1.25 s longer. In a cluster of three nodes with one down, or of five regions with two down, processes that restart at the same time wait for a silent node or for `node accept-loss`.
That is the very state of the bug, so `TestProcessRestartsWaitForNoVoter` and `TestTwoOfThreeKilledProcessesServeAgain`, which required service in it, now restart those processes in turn.
