# Rollback detection without timeouts

This supersedes the quorums, the repair timeout and the table "Which waits safety requires" of [old-disks.md](old-disks.md).
[rollback-confirmation.md](rollback-confirmation.md) and [term-epochs.md](term-epochs.md) close the two gaps that it leaves.

## Problem

Call the restored node N, the other voter that has the write P, and the third voter X. At `0cdcc34`, four schedules on real processes failed:

| Schedule | Cause |
| --- | --- |
| N is rolled back by one write and P crashes: the write is lost | P kept N's sequence in memory for up to 250 ms, and cleared N after its own restart. |
| P is cut off for longer than the repair time: writes are lost, and replicas differ | The check gave up. |
| All nodes stop cleanly and P stays down: no service for 300 s | A clean stop left the same disk as a power loss. |
| One of three nodes pauses, then another crashes: no service for 300 s | Reopening a contact needed both witnesses. |

Removing the timeout makes every wait permanent, so the last two had to be solved with the first two.

## What P remembers

| Option | Verdict |
| --- | --- |
| P keeps the sequences of its peers in shared memory | Fails when P loses power. |
| After a crash, P's answer does not count | A power loss of all nodes would wait for an operator. |
| N copies P's term and last index for each shard before it votes | No cost per write, but a second protocol per shard inside every mass restart. |
| P syncs before it handles any batch | Doubles the syncs of a follower, whose append can carry the sequence. |
| **Every batch carries the changed sequences, and only an acknowledgment above the applied index waits for one** | Chosen. It adds one local sync to a commit, which a busy leader shares with its next appends. |

Three nodes on loopback, on an idle machine with 32 AMD EPYC cores; three alternating runs of `6850ff3` and `c2ebe97`:

| | Before | After |
| --- | --- | --- |
| Median of 1,000 sequential SETs | 1.34, 1.45, 1.34 ms | 2.02, 1.82, 1.87 ms |
| SETs a second, 4 clients with pipelines of 64 shards | 11,349; 12,928; 12,981 | 12,139; 12,885; 13,579 |
| CPU time of the whole run, clients included | 13.0, 13.0, 12.8 s | 15.3, 14.1, 14.6 s |

## Routine events

**Warm boots.** The durable sequence is also written to a locked, mapped file in `/dev/shm`. If the disk has it, nothing was lost on this machine. A file on the root
disk would survive a reboot, but a snapshot of the whole machine would restore it together with the data. Three first guesses were wrong:

- *A match ends all waits.* It proves nothing about the last cold boot, so a restart would have cleared a rolled-back node. Clearances are stored, and a warm boot inherits them.
- *A match needs no witness.* The directory may have been copied to another machine and used there. The voters expose that, unless an operator skipped one. The witnesses also report recoveries.
- *A mismatch should abandon the id.* That would break a consistent restore of all nodes. It only makes the boot distrust closed contacts and attestations.

**A clean stop** closes all contacts in one write. Handing the final sequence to the witnesses would need them to be running, and they stop at the same time.

**The quorums are swapped.** Opening a contact needs half of the witnesses and a cold boot a majority. This changes nothing for an odd count. With three nodes, two running
processes now always serve, and the price is that a reboot needs both other nodes. One of these waits is unavoidable, also after a clean stop: if A may boot with
only B, and also with only C, then a boot with B, a write and a restore of A look to C like the second case.

**Unknown peers are closed.** A rebooted node used to wait for any voter that had not checked it, and the repair time ended that. Without the timeout, it could never have
replaced a dead node that it had not met. Now the first contact also needs the witnesses, which costs a pair of nodes one round trip, once.

**A closed contact also drops outgoing batches.** It used to wait 200 ms for the writes of accepted messages, which a backlog could exceed.

## Safety argument

Let a write be committed by N and P, let P's disk be intact, and let N boot on a disk D that lacks it. The same holds for a vote.

1. N's message carried a sequence that covers the write, and P stored that before the commit. So P's check fails, whatever P's crashes.
2. N stored the sequence in shared memory before it sent the message. So the boot is cold, or the write was made on another machine after a cold boot there. A majority
   of the witnesses stored that boot, and the half that a warm boot asks includes one of them.
3. After a cold boot, N takes part only when P is cleared. If D does not list P as a voter, the candidate or leader names it. Without its check, P is cleared in four ways:
   - D shows contact as closed or absent. N sent P nothing until half of the witnesses had stored a sequence beyond D. The majority includes one.
   - P's attestation is not revoked on D. Either it is later than the write and exposes D, or N revoked it in a write beyond D that half of the witnesses stored.
   - P's disk has abandoned its id. Its successor answers from the same stored sequence.
   - An operator accepted the loss, or removed P.
4. A change of witnesses keeps the old set until half of it has stored the change. So the set on D was told of something beyond D.

Being declared lost, or replaced by an empty disk with the same name, is not in that list. Repair cannot bypass it, because a change of voters needs a quorum, and so N or P.
The catalog's shards follow the same rules, which is why neither the command nor a successor's answer uses the catalog.

The argument assumes that the witness in the intersection was not rolled back too. If it was, shared memory still exposes D unless the machine rebooted. Beyond that, the answering
nodes are in a state in which they once had to serve, and no protocol can tell the two apart. A disk copied before its node had witnesses asks the current ones.

## After an accepted loss

If N really was rolled back, N and X reuse indexes that P has applied. Raft would count P's reply as a copy of the new entries.

| Option | Verdict |
| --- | --- |
| Compare terms in acknowledgments | N may have forgotten its vote, so terms can be equal. Logs are also truncated. |
| Retire P's id | Needs the catalog, and rebuilds P in the usual case, in which nothing was rolled back. |
| Leave it to the background checksums | P serves different content meanwhile. |
| **Waivers** | Chosen. N's list of boots travels ahead of all shard messages and copies. P compares it with what it saw, and takes a new id only if a write was lost. |

A new waiver interrupts each pair of nodes for one round trip. Waivers are never deleted: deleting them needs tombstones, and each takes an operator's command.
Not covered: a learner or a retained copy that has the lost write, on a node that stored no later sequence of N. Only the checksums find that.

## Failures on the way

- The first version treated a successor on an old disk like an empty disk. Three scripted tests and 5 of 30 random schedules then waited for ever: P had lost power during N's rollback.
- Probing the former id's address missed a successor at another address, which the waiting catalog could not admit. The simulator found this. The successor now announces itself.
- A check carried waivers that were not synced. In seeds 68608884 and 68707347, the issuer's log stalled and its next boot lacked the waiver. A peer checked that boot, got the waiver
  from a third node, and abandoned an intact disk. Checks now carry only durable waivers.
- In seed 76309356, a successor's old disk did not list the node that waited for its former id, so no announcement reached that node. A waiting node now also asks joining nodes of that name.
- The pause schedule failed in 3 runs. The paused process had been killed by SIGHUP when the shell that started it exited, which a stopped `sleep` reproduced.

## Tests

Ten new mutants in `test/mutation`, from `deferred_acknowledgment` to `waiver_abandons`, each remove one rule and fail one schedule in virtual time.
