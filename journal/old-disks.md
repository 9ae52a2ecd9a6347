# Detecting an old disk

## Problem

A voter that restarts on an old copy of its disk can form a quorum with a lagging voter and lose an acknowledged write. Detection must not hold up a normal
restart, even while a region is down or after every node has lost power. docs/membership.md describes the result.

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

## Mutations

| rule removed | scripted tests that fail | random schedules that fail, of 30 |
| --- | --- | --- |
| any comparison of sequences | all five | 5 |
| the other voters' checks | `TestRollbackThatOnlyLeaderHasSeen` | 3 |
| witnesses before contact resumes | `TestRollbackToDiskOnWhichContactIsClosed` | 0 |
| witnesses at a restart | `TestRollbackThatOnlyWitnessesHaveSeen` (written because this mutation survived) | 0 |

The joint change of witnesses has no test that fails without it.

## Measured (virtual time)

| regions | restart cleared while a region is down | all nodes ready after a power loss |
| --- | --- | --- |
| 3 | 61 ms | 360 ms |
| 4 | 109 ms | 510 ms |
| 6 | 156 ms | 710 ms |

1,000 random schedules of partitions and power losses around one rollback, on three to six regions, lost no write and changed no other node's id
(`go test ./internal/core -run RandomFaults -seeds 1000`).
