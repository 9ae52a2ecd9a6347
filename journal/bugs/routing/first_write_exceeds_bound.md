# A first write took over 5 s

Status: fixed

**Found by** the project's own simulator sweeps (a model), recorded in [independent-check.md](../../independent-check.md).

**Symptom.** The write that creates a shard missed the 5 s bound if it coincided with a failover of the catalog. At `3dcec1c`, 9 of the 20,000 seeds from 1900000001 missed the bound, all with a node that was
[delayed or pausing](../replication/delayed_leader_never_steps_down.md).

**Causes and fixes.** The necessary steps leave little room: the end of a node lease, the catalog's election, its write, and the new shard's election. Traces showed these needless waits.

| Wait | Fix |
| --- | --- |
| A leader whose applies stall stepped down, and its followers began with a pre-vote. | It names a successor, which skips that. |
| Its pending writes waited for their timeout. | They end at once, and the router repeats them. |
| A call of the catalog timed out just before its reply. | After a failure, the next call has 5 s. |
| An attempt at a slow leader ran into its timeout, although a successor existed. | The router keeps probing while the leader is impaired. |
| A round of probes waited for a slow node. | [It does not](delayed_node_fails_first_writes.md). |
| A slow node counted as healthy for one heartbeat, got a new node lease, and bound its followers again. | It stays impaired for 1.5 s, unless it answers in time. |
| A voter could copy its state from the slow node. | It prefers any other member. |
| A voter with a short log won pre-votes from the slow node, and its lost elections delayed the other voter. | Once refused, it ignores that node's pre-votes. |
| A late commit hint ended an election that its receiver was about to win (`TestCommitHintEndsNoElection`). | A candidate ignores it until its timeout. |
| After an accepted loss, a raised term delayed the election by 0.9 s, and a matched replica waited a round trip for its leader. | Neither waits. |
| A new shard's first vote requests were dropped, because no peer had stored the accepted loss yet, and the election timed out after 0.9 s. | It starts once they can be sent. |
| Its followers then asked the leader to match their log, for two round trips. | A replica that has committed only the initial entry needs no match. |

**Test.** `TestFirstWriteAfterRestartWithStalledCatalogLeader` in `test/faults` takes 4.9 s instead of 5.3 to 5.7 s, with round trips of 250 ms and a power loss of all nodes.
The single waits have schedules in `test/protocol`: `TestRouterFindsTheSuccessorOfADelayedLeaderAtOnce`, `TestVoterWithShortLogStartsNoElectionWithAnImpairedVoter`,
`TestVoterCopiesNoStateFromAnImpairedNode`, `TestFirstElectionDuringAnAcceptedLossNeedsNoTimeout` and `TestNewTermEpochDelaysNoElection`. `TestPeerStaysImpairedThroughAGapInItsResponses` is in `internal/replication/liveness`.

**Cost** (reasoned). While a leader is impaired, each node with a request probes the shard's members about twice a second.

## Simulator sweeps

| Commit | First of 20,000 seeds | Result |
| --- | --- | --- |
| `fe79334` | 2014000001 | Run only up to the recovery, and without the Pebble seeds. 2 missed the bound. |
| `834d158` before its rebase | 2014100001 | Stopped after over 10,000. 3 missed the bound. |
| `84698d8` | 2014200001 | Stopped after over 12,000. 5 missed the bound, because the persistent fault began before the catalog was reconciled. In 2014205163 an intact node took a new id, and 2014212135 was never reconciled; see below. |
| `7b3cc16` | 2014300001 | None missed the bound. 2 failed on regressions of ["A wrong clock behind a delayed link started up to 1 s off"](../clocks/wrong_clock_behind_delayed_link.md) and ["Writes resumed late after all links failed"](../replication/writes_resume_late_after_all_links_fail.md), which are fixed. |
| `bdfe3be` before its rebase | 2014400001 | 1 missed the bound, and no other failed. |
| `3660818` | 3100000001 | All passed. |
| `627649b` | 8100000001 | 1 missed the bound, which is [fixed](../operations/delayed_region_delays_readiness.md). |
| `cdf937e` | 8200000001 | 1 missed the bound, which is [open](pausing_catalog_leader_delays_first_write.md). |

The failed seed of `bdfe3be`, 2014419041, showed the last two waits above, and recovers after 4.9 s with both fixes applied to that commit.
Starting with a pre-vote instead was tried, and still missed the bound. Longer round trips or a later `accept-loss` leave the steps less time.

## The simulator's strictness

After the sweep at `84698d8`, the persistent fault waited for the reconciliation, and any run with damage or quick repair tolerated an intact node's new id. Both are undone.

- The fault overlaps the reconciliation again, with all safety checks, and the reconciliation must complete once the fault ends. The 5 s bound applies except to the documented waits:
  a name that the unreconciled catalog lacks, a failed learner whose log a held replica has not compared, and a failed node id that began after the disks were confirmed.
  The last two excuse only the shards with that member, and those that need such a catalog.
- The persistent fault also runs after an intact node has taken a new id. It excuses only a shard that then lacks a quorum, or needs such a catalog. The wait for confirmed disks
  is skipped only after damage to several hosts, or without the catalog's quorum. 200 patched seeds, with 155 mostly forced new ids, passed.
- An intact node may take a new id only if the issuer of the waiver was really rolled back, if half of its stored witnesses were damaged, or if it
  [restarted before it had stored any](../placement/restart_before_join_blocks_repair.md). The node of 2014205163 had stopped just after its admission.
- In 2014212135, a suspended leader ignored a suspect follower. The seed passes at `84698d8` with only the later fix for that applied (`TestSuspendedLeaderMatchesASuspectFollower`).
- The overlap exposed one more wait. A voter ignored vote requests while it read a reconciliation's notices, although its drop check had passed. That result now stands (`TestNoticeAfterDropCheckDelaysNoElection`).

Under 1% of the ordinary seeds have the overlap. Two patched plans therefore focused on wiped disks with crashes, and on rollbacks. No run lost a write or gave a wrong answer.

| Commit, before its rebase | Plan | First seed | Seeds | Result |
| --- | --- | --- | --- | --- |
| `eb26c2e` | Wipes | 4800000001 | 2,000 | 2 missed the bound. Both pass with only that fix applied. |
| `eb26c2e` | Rollbacks | 4900000001 | 1,000 | All passed, with 1,294 rollbacks. |
| `17e3004` | Wipes | 5100000001 | 6,000 | All passed, with 1,897 overlaps. The slowest took 4.9 s. |
| `17e3004` | Rollbacks | 5200000001 | 500 | All passed, with 661 rollbacks. |

Of 2,000 later seeds with wipes, 6200000688 missed the bound, at `59592cb` too. It has no persistent fault, so the simulator counts the 3.5 s for which the reconciliation refused
its 24 unknown names, although the guarantees exclude that wait.
