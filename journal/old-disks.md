# Detecting an old disk

## Problem

A voter that restarts on an old copy of its disk can form a quorum with a lagging voter and lose an acknowledged write. Detection must not hold up a normal
restart, even while a region is down or after every node has lost power. docs/internals/rollback.md describes the present rules.

## Options

1. **Ask every other voter.** Exact, but a restart during a region's outage stalls a shard that has two healthy voters.
2. **Ask only a majority of regions.** Fast, but a node and one other voter can commit while cut off from the rest. With the voters' checks removed, 3 of 30 random
   schedules and `TestRollbackThatOnlyLeaderHasSeen` lose a write.
3. **Accept shard messages only while witnesses confirm a recent sequence.** No per-peer state, but every shard then depends on regions that hold none of its
   replicas, and a rollback shorter than the confirmation period escapes whenever the other voter is merely slow. Not built.
4. **Ask the voters, except those with which the disk shows contact as closed** (chosen). Witnesses are needed only to restart and to resume a closed contact.

## What the argument needed

- **A node cannot be its own witness.** "A majority of regions", with the node's own region counted, is unsafe with three nodes: N resumes contact with P on the
  majority {N, P}, and after a rollback is cleared by the majority {N, X}. The quorums must intersect among the other nodes. With two witnesses, one quorum must
  then be both. Restarts need one, and resuming needs two. So a three-node cluster does not recover from two overlapping outages until both have ended or the repair
  time has passed; the simulator meets this. The opposite choice would stall every restart during an outage.
- **The witnesses are stored on the disk, and change jointly.** Otherwise an old disk asks nodes that were never told.
- **Dropping incoming messages is enough** to close contact: every acknowledgment and vote answers a message.
- **A leader sends entries only after its own sync.** If it sent them in parallel, a follower could not tell a crash before that sync from a rollback after it.
- **A peer keeps what it saw until the new boot has passed its check.** Otherwise the new boot's first message would overwrite the evidence.
- **The sequence advances while idle**, at the cost of four syncs a second and a beacon per peer. Otherwise an hour-old copy of an idle node could differ by one write.
- **The repair time counts from the restart.** The disk's own belief that a peer is lost may be exactly what is out of date.

The records of an old disk are deleted. They are valid at their applied index and could be retained copies, which would save copying after a restore; that is not built.

## Failures

- After a rollback of one catalog voter and a restart of another, the restarted one waited for a check by an id that no longer existed, and the catalog, which would
  have superseded that id, waited for the restarted one. Only the repair time would have ended this. A node now asks who answers at a silent peer's address.
- The first random test used a register that kept the largest value, so later writes hid a lost one. It caught no mutation. It now appends, and steers each schedule
  through a partition of the victim with one partner.

## A lost write: the voter that the disk did not know

Found by writing out the argument for attestations, after 100,000 simulator seeds had missed it. "Ask the other voters" meant the voters on the disk, and the disk is what is in doubt.

1. N reaches only Y. Its disk is copied. L and X swap Y in for X, and Y becomes the leader.
2. Y and N commit a write. Y fails, and N is restored from the copy, which lists L, N and X.
3. L, X and the witnesses have seen nothing later, and clear N. N votes for L, and the write is gone.

A scripted test read the old value on its first valid run. A deposed leader that N acknowledges does the same without any vote.

| Option | Why not, or why |
| --- | --- |
| Wait for every open contact | One silent peer would hold up all shards, and Y may be no contact at all on that disk. |
| Refuse an unknown leader while isolated from the witnesses | Only narrows the time in which the copy must be made. |
| **The sender names its voters** (chosen) | It knows them. A candidate always does, and a leader until the follower has acknowledged its last change: from then on, either the disk has that change or the leader has seen the rollback. |

Learners are held to the same check. Otherwise a node that a silent voter has never checked could be swapped in, and then take the quorum away. The cost is 11 bytes in those messages, and one
resend when a restarted node first meets a voter.

## Which waits safety requires

| Wait | Verdict |
| --- | --- |
| N is down, voter P fails later, N restarts | **Removed.** P had time to say what it saw. |
| N restarts behind a cut link to P | **Removed**, in the same way, once P has closed contact. |
| N and P stop within about 2 s | Required. Compare a run in which both lose power with one in which they are cut off together at that instant, commit, and N is then restored to that instant. Every surviving node and N's disk are the same in both. Witnesses could bound the lost interval, if N stopped acknowledging without them (option 3), but not make it zero, and P would only have to be slow for a write to be lost. |
| Half of the witnesses at a restart | Required whenever a voter is skipped. If none is, both other voters answer, and the shard has a quorum without N. Dropping the wait there gains nothing. |
| Three nodes, overlapping outages | One of two waits is required. Let B be down and A's disk be copied. Either A restarts and must serve with C, or C is cut off, B returns and must serve with A. If both were allowed, the second could be followed by B's failure and A's rollback, which to C looks like the first. |
| N is stopped in an orderly way within 2 s of P's failure | Not required: N could close all contacts before it exits. Not built. It covers a few seconds per planned restart, and would make every such restart depend on a majority of witnesses. |

**Attestations.** When P closes contact with N, it publishes the last position that it saw of N. Its peers store that and relay it to N, for which it is P's answer to the check. It must stay true, so P may
not resume contact until N has revoked it. A revocation is a write on N's disk that a majority of N's witnesses has stored. A disk of N then either holds the revocation and ignores the attestation, or
lacks it and fails the witnesses' check. So one relay suffices, however stale its copy.

The first design had P withdraw the attestation at its own witnesses. That needs a quorum to read it, and is wrong: after N was cleared, P could resume and count a delayed acknowledgment of N's earlier boot.
With revocation, P resumes either on the word of that earlier boot, which voids the attestation, or on that of the new one, whose check fences the earlier.

The cost: resuming contact needs the witnesses of both nodes, and about half a round trip more. Only peers that were ever heard get an attestation, so a lost region adds a few to each beacon, not one per node.

## Mutations

| rule removed | scripted tests that fail | random schedules that fail, of 30 |
| --- | --- | --- |
| any comparison of sequences | all five | 5 |
| the other voters' checks | `TestRollbackThatOnlyLeaderHasSeen` | 3 |
| witnesses before contact resumes | `TestRollbackToDiskOnWhichContactIsClosed` | 0 |
| witnesses at a restart | `TestRollbackThatOnlyWitnessesHaveSeen` (written because this mutation survived) | 0 |

The joint change of witnesses has no test that fails without it. The two rules that name voters and the four of attestations (the position, the wait for a revocation, its witnesses, and ignoring a revoked one)
each have a mutant in `test/mutation` that reads an old value.

## Measured (virtual time)

| regions | restart cleared while a region is down | all nodes ready after a power loss |
| --- | --- | --- |
| 3 | 61 ms | 360 ms |
| 4 | 109 ms | 510 ms |
| 6 | 156 ms | 710 ms |

1,000 random schedules of partitions and power losses around one rollback, on three to six regions, lost no write and changed no other node's id
(`go test ./internal/core -run RandomFaults -seeds 1000`).
