# Two restored voters ignored an intact learner
Status: fixed

**Found by** the project's own analysis (R1), and shown on processes by an independent check of durability (a model).

**Symptom.** The leader and a follower booted from copies that were a few milliseconds old. Only the leader was detected. The follower and the lagging voter served the old value, and overwrote the write on the learner.

**Cause.** A learner stores the leader's sequence with its entries, but only the leader stores the sequence of the follower's acknowledgment. If both disks go back, no check exposes the follower.

**Fix.** That state equals a power loss before the follower's write, so nobody can detect it. But one action is right in both cases: keep the learner's entries.

- After a cold boot, a replica whose shard has another rebooted voter asks each learner for its last entry before it starts.
- It sends and answers no vote request for a log that is less up to date. Instead the candidate fetches the entries from the learner, and campaigns again.
  A more up-to-date log holds every committed entry of the other, so this replaces none.
- If the learner has truncated the entries that all voters lack, the shard elects no leader until `shard recover`.
- The duty is stored with the first cold boot that incurred it. Before, a second reboot ended the wait for a silent learner.

**Rejected.** Relaying acknowledgments to learners with the commit index, or comparing only committed entries: the learner may lose power with the entry stored and its commit unknown.
Taking a new id when a learner is ahead would do so after ordinary power losses.

**Failed attempts.** The first version fetched entries without the commit index. A candidate then counted votes in a configuration that was several changes old, and simulator seed 1416001579
elected two leaders in one term (`TestFetchedEntriesCarryCommitIndex`). It also took any new memory id of another voter for a joint reboot, and so waited needlessly for a stopped learner,
as an independent check (a model) showed. Now that voter must also report that its disk may lack this node's sequence (`TestSeparateRebootsWaitForNoLearner`).

**Limit.** A learner that the old disks do not list is not asked: see ["Rollbacks that equal a restart"](rollback_equals_restart.md).

**Tests.** `TestVotersFetchEntriesThatOnlyLearnerHas`, `TestCandidateFetchesEntriesForVoterBehindLearnerLog`, `TestShardRefusesRequestsIfLearnerHasTruncatedLostEntries` and `TestNoRestartEndsWaitForLearnerLog`.

**Simulator.** These sweeps cover all changes to rollback detection. They found no lost write or wrong answer. Each failure is a first write that took over 5 s.

| Commit | 20,000 seeds from | Failures |
| --- | --- | --- |
| de2fe5e | 771200000 | 18: 15 under a persistent delay or repeated pauses, two waits for a learner that was only logged, which now count as rollback waits, and one creation without any restart |
| e17b2b6 | 771300000 | 5, all under a persistent delay or repeated pauses |
| 0dbdba6, as applied to 692588d | 771400000 | 5, all under a persistent delay: 771400761, 771401712, 771404850, 771410440 and 771418994 |

**Cost** (reasoned). After two voters have rebooted, a shard with learners starts one round trip later per 2,048 such shards. It also waits for a learner that failed while they were down, which an attestation used to clear.
