# Learners hold read leases

**Problem.** A reader's lease was a grant that restricted the leader's vote. So readers had to be voters, at most three
regions read locally, each new reader waited for a voter swap, and a handoff or a leader's crash ended leases.

## Options

| Option | Result |
| --- | --- |
| Vote grants from followers to learners, with permits for elections | Rejected by analysis. Elections wait for every holder, and no lease survives the leader. |
| Only read grants | Rejected by analysis. A follower detects its leader's failure through the end of its vote grant, and shards without readers would pay for lists and named holders. |
| Holders ask the voters for grants | Rejected by analysis. It needs no reader list, but adds a round trip to every arrival. |
| Read grants from every voter, and vote grants only to the leader | Built in `d993c6f`. |

The design was first checked on a model that kept the leader's vote grant to a handoff's target. A read grant serves there
too. A vote grant is then useful only while its holder leads, so grant sets per term and three safety rules went: the holder's
vote, the release at a member change, and the leader's presence in a set. Their numbers 9, 10 and 11 (a) now name new rules.
Their schedules remain as tests. The cost: a leader that is no reader loses its lease when it votes for its successor, one round trip
earlier than before.

## What the model had left open

**The 6.3 s write gap.** The leader crashes, and a learner gets heartbeats but no shard messages. The election, the
acknowledgement timeout, the revocation timeout and the expiry ran in sequence. By my arithmetic, shorter timeouts after the
election still gave 4.7 to 5.3 s. A voter now probes its learners when it loses its leader (rule 27), so the expiry overlaps the
election. A probe that is still queued is never overdue, because a mass failover must not end promises.
My first version reached 5.19 s: the new leader's first list still named the learner, so the follower granted again and thereby renewed
the promise. It had passed once, by the phase of the heartbeats, which the test now draws. The worst of 40 runs is 4.72 s.

**Shards that share a promise.** A fenced replica, or one that waited for the check of its disk, ignored a Revoke. The grantor
then ended the promise, and so the leases of all shards of that pair. This fault was old, but early grants would have made it common.
The host now answers, and remembers one released sequence per epoch.

**Mass failover.** With 1,000 shards, six holders each and links of 5 Mbit/s, every shard has a leader 1.9 s after the leaders' node and a learners' node
fail, and 2.1 s with 20,000 shards at 100 Mbit/s. No other node lacks a lease at any sample, 100 ms apart. The test found that 77 shards of a returned node had no lease for 5.6 s. They had
missed a write just before the return, still counted as timely, got a grant and were late at once. A paused follower is now never caught up: 1.4 s.

**Consecutive swaps.** The second swap could commit among near nodes before a distant new voter's grant had arrived (rule 28).

**Not closed.** If the leader crashes while a reader has the joint entry and the new voter does not, that reader has no lease until
the election. Grants from all learners would close it, at twice the grants.

## From the proposal to the first read

Milliseconds in virtual time (`TestStagedLearnerReadsWithoutNeedlessRoundTrip`), idle / under 33 writes a second. The leader is in Tokyo.
The bound is the commit, plus the way of the second grant. All rows add and list the learner in one entry.

| | Mumbai | Virginia | Frankfurt |
| --- | --- | --- | --- |
| Commit, final pass, acknowledgement, grants | 330 / 549 | 372 / 668 | 584 / 841 |
| All three changes (`6654fc6`) | 141 / 139 | 156 / 156 | 266 / 266 |
| Without the final pass during the commit | 200 / 199 | 215 / 214 | 339 / 338 |
| Without grants before the acknowledgement | 271 / 270 | 308 / 308 | 511 / 788 |
| Without using a grant whose entry is only logged | 141 / 271 | 156 / 303 | 266 / 517 |
| Bound | 135 | 153 | 265 |

Three learners in one entry take as long as the farthest.

- Starting the replica before the commit was rejected: its id can go to another node if the proposal is lost. Only the copy starts. Its
  state can therefore precede the entry that adds the learner.
- One batch of entries with the snapshot request left Frankfurt at 449 ms under writes. The leader now sends each later entry too.
- The model required a grant's entry to be applied. Having it in the log suffices, by log matching and rule 12. This
  step has the argument, a mutant and the simulator, but no exhaustive check.
- The cost: a copy that is slower than expected stalls the shard's writes once, for 400 ms and a round trip.

## Checks

Each new safety rule has a mutant that ends in a stale read. Rule 9 hides the removal of rule 3's vote, so that mutant removes both.
About 41,000 simulator runs, over four stages of this work, had no stale read. Three reported lost or diverged state. In two of them both voters of a
quorum were rolled back while no other node had seen their writes, and the third followed the accepted loss of four nodes. Seven recovered too slowly. In the two of those that I traced
to a shard's leader, its apply worker had stalled and it did not step down. The last 13,000 runs had no slow recovery.

## Write gaps by fault

These are the worst of 40 runs in virtual time, with six holders and round trips of up to 250 ms. No other holder loses its lease.

    go test ./test/protocol -run FaultsKeep -v -seed-offset N    # N = 1 to 20

| Fault | Longest time without a write |
| --- | --- |
| A reader crashes, or loses its link to the leader | 1.9 s |
| The leader crashes, alone or with a learner | 2.8 s |
| A reader's node gets heartbeats but no shard messages | 3.9 s |
| The same, and the leader crashes | 4.8 s |
