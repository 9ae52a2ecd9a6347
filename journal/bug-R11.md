# R11: a first write took over 5 s

Status: fixed

**Found by** the project's own simulator sweeps (a model), recorded in [independent-check.md](independent-check.md).

**Symptom.** The write that creates a shard missed the 5 s bound if it coincided with a failover of the catalog. At `3dcec1c`, 9 of the 20,000 seeds from 1900000001 missed the bound, all with a node that was
[delayed or pausing](bug-delayed_leader_never_steps_down.md).

**Causes and fixes.** The necessary steps leave little room: the end of a node lease, the catalog's election, its write, and the new shard's election. Traces showed these needless waits.

| Wait | Fix |
| --- | --- |
| A leader whose applies stall stepped down, and its followers began with a pre-vote. | It names a successor, which skips that. |
| Its pending writes waited for their timeout. | They end at once, and the router repeats them. |
| A call of the catalog timed out just before its reply. | After a failure, the next call has 5 s. |
| An attempt at a slow leader ran into its timeout, although a successor existed. | The router keeps probing while the leader is impaired. |
| A round of probes waited for a slow node. | [It does not](bug-delayed_node_fails_first_writes.md). |
| A slow node counted as healthy for one heartbeat, got a new node lease, and bound its followers again. | It stays impaired for 1.5 s, unless it answers in time. |
| A voter could copy its state from the slow node. | It prefers any other member. |
| A voter with a short log won pre-votes from the slow node, and its lost elections delayed the other voter. | Once refused, it ignores that node's pre-votes. |
| A late commit hint ended an election that its receiver was about to win (`TestCommitHintEndsNoElection`). | A candidate ignores it until its timeout. |
| After an accepted loss, a raised term delayed the election by 0.9 s, and a matched replica waited a round trip for its leader. | Neither waits. |

**Test.** `TestFirstWriteAfterRestartWithStalledCatalogLeader` in `test/faults` takes 4.9 s instead of 5.3 to 5.7 s, with round trips of 250 ms and a power loss of all nodes.
The single waits have schedules in `test/protocol`: `TestRouterFindsTheSuccessorOfADelayedLeaderAtOnce`, `TestVoterWithShortLogStartsNoElectionWithAnImpairedVoter`,
`TestVoterCopiesNoStateFromAnImpairedNode` and `TestNewTermEpochDelaysNoElection`. `TestPeerStaysImpairedThroughAGapInItsResponses` is in `internal/replication/liveness`.

**Cost** (reasoned). While a leader is impaired, each node with a request probes the shard's members about twice a second.
