# Rollbacks that equal a restart
Status: partly fixed

**Found by** the project's own analysis ([rollback-confirmation.md](../../rollback-confirmation.md)).

**Symptom.** A shard serves without a write that a silent node has, if snapshots restore every node that they list, or if a node's memory goes back with its disk.

**Why disks, memory and messages allow no fix.** In each case, take a second history in which the nodes simply stop at the moment of the snapshots. The responding nodes have the same disks and memory in both, and get the same messages, so they act alike.

| Case | The second history | Waiting would mean |
| --- | --- | --- |
| All listed nodes are restored, and a node that joined later has the write | A power loss from which all nodes return | No cluster ever restarts, because there is no known node to wait for |
| A listed node got its replica later, and is silent | A power loss with one machine missing | That machine stops all shards, also those that it never held |
| Memory goes back too, and the only peer that saw the write is silent | A crash or pause of one process during another's failure | No failover, since a resumed process cannot tell that it was reverted |

A second review (a model) confirmed the first and third cases. In the second, waiting is possible, but breaks the promise that a shard with a quorum serves within 5 s.

**Attempts at the second case.** Three rules for an unconfirmed boot were implemented, and run against all tests of `internal/node/services`. The cluster had six regions of two nodes,
and the silent node had become a learner after the snapshots.

| Rule | The old value is read | Test that then fails |
| --- | --- | --- |
| Wait for every member | Never | `TestNodeMissingAfterPowerLossBlocksOnlyItsShards`: after a plain power loss with one machine missing, all 20 shards without a replica on it have no leader, although their three voters run. Two tests of `internal/control/lifecycle` also fail, because the catalog stays down. |
| Wait only for the owners of the shard's slot | If the learner is no owner, as after a repair | The same, for 8 of the 20. With one node per region, every node owns every slot. |
| Send beacons to all members in turn, and wait for all that respond | Unless some responding node was not restored | `TestLoadPerNodeInRegionsOfUnequalSize`: an idle node exchanges messages with all 95 others, where the limit is 56. |

No smaller set of waiting shards is sound. A snapshot can have any age, and since then any shard may have moved to any node of its allowed regions. A record of that move, or a permit
for it, is restored with the disks. The third rule leaves the restore of all responding nodes as it is, and makes connections grow with the square of the cluster's size. None was kept.

Clocks do not help: a long outage looks like an old snapshot.

**What was fixed.** A process that resumes from a snapshot of its running machine keeps its boot id, so no check ever ran, even when peers that knew better answered.
A peer now returns the highest sequence that it has seen when a beacon carries a lower one. A node that has never made that write takes a new id.
That takes one round trip, in which the node can still vote.

**Tests.** `TestResumedSnapshotTakesANewNodeID` injects the later beacon; no real virtual machine was reverted. `TestRestoreOfAllListedNodesLosesNothing`,
`TestRestoreWithoutSilentNewLearnerLosesNothing` and `TestRollbackOfDiskAndMemoryLosesNothing` are expected to fail. `TestRestoreWithoutRunningNewLearnerLosesNothing` checks the workaround.

**Workaround.** Restore disks only, never memory, and have every node running when the restored ones start.

**Review** by an independent check (a model), from the code. The argument holds for the first case. The second is a choice between this loss and the bound of 5 s, and the third assumes that a process has no input but its disk, memory and messages.
It proposed two designs for the third:

- **Built.** The comparison of sequences missed a snapshot whose sequence caught up before it reached a peer. Each beacon now has a nonce for its tick, and a node keeps those of the last hour. A peer returns the last one
  after a second of silence, and a node that has never sent it takes a new id. That costs 5 bytes per beacon and 230 KB of memory. It still needs a running peer that has heard the lost beacons.
  `TestResumedSnapshotWhoseSequenceCatchesUpTakesANewNodeID` injects such a beacon, and fails without the fix. `TestIsolationBeyondNonceHistoryKeepsNodeID` checks that an evicted nonce costs no id.
- **Built, for machines that have the device.** Some hypervisors expose a generation counter that a revert changes, and a pause does not. The argument for the third case does not hold on such a machine.

**The prototype of the generation counter** took the counter from an injected function. A boot combined it with the boot id in its shared-memory record, so that a record of another generation made the boot cold.
A running process compared it before each batch of shard messages in either direction, before each check that it answered, and at each tick. After a change it restarted. Each row has ten seeds, in virtual time:

| Schedule | Counter unchanged | Counter changed |
| --- | --- | --- |
| Disk and memory go back while the only other voter with the write is down | 10 read the old value. | None reads it. After that voter's return, all 10 serve the write, and the reverted node has a new id. |
| Nothing goes back. The leader has just crashed, and a follower keeps running. | All 10 accept a write after 5 s. | All 10 restart the follower with a cold boot, and refuse that write. |

The second row is the cost where a counter changes without a revert. The prototype did not guard local reads under a lease.

## The fix for machines with a VMClock device

`--vmclock-device` maps the page of Linux's VMClock device. The hypervisor changes its generation counter at a restore, and its disruption marker also at a migration.

- **A running process exits** after a change of either. It compares both at each reading of its monotonic clock, which every use of a lease needs, and before it queues each message to a peer. So only messages from before the snapshot leave it.
- **The next boot is cold** after a change of the counter, because the boot id in the shared-memory record is masked with its hash. On a device without the counter, the marker takes its place.

The layout follows Linux's `vmclock-abi.h`: bit 8 of the flags announces the counter, at offset 104. Version 1.0 of the UAPI specification says bit 7 and offset 100. In Linux that bit has another meaning, and that offset overlaps the previous field.
A device that followed the specification would still be detected by its marker.

**Failed attempt.** The first version put the generation into the record's name. An independent check of it (a model) restored disks from before the flag was added, and removed the flag: the old record still matched, the boot was warm,
and a write was lost. No release had that bug. A node now has one record, which every boot overwrites. `TestGuardedBootOverwritesTheUnguardedRecord` checks that.

That repair stored no cluster time at all, and the same check found `XADD *` refused after a plain restart beside silent nodes. The stored time is now masked with the generation and the marker, which `TestGuardedBootKeepsStoredTimeUntilADisruption` checks.

**Tests,** on real processes, with an ordinary file in place of the device. `TestRestoredMachineSnapshotLosesNothing` restores a node's data directory and shared-memory record, and reads the old value without that mask.
`TestDisruptedNodeServesNoRead` changes the page under a running node, which answers the next read if the comparisons are removed.

**Untested.** No real device was opened, and no virtual machine was restored or migrated. So these rest on the documentation: that the device can be mapped as the file can, and that a hypervisor changes the page before the guest runs again.
No process resumed from its own restored memory. The comparison before a message has only a unit test.

## Detection by default

The flag was off by default, so the usual deployment was not protected. Three things stood in the way of a default, and each has an answer:

| Obstacle | Answer |
| --- | --- |
| A migration was a crash and a restart. | By default a node compares only the generation counter, and ignores a device without one. A named device still ends the node after a migration. |
| The mask made the first boot with the device cold, and also a rollback to a release that does not use it. | The boot id is stored plainly, and two further words of the record hold the *stamps* of its generation and its clock. A boot erases the values of another stamp, and then stores its own. It keeps values without a stamp, which were never protected. |
| The device belongs to root, and its reader has never met a real one. | The package has a udev rule. A device that cannot be opened or has another magic or version gives the warning `vmclock_unused`, and the node starts. A running node exits only if the page announces a counter and that word changes. |

`ddc51136` leaves the stamps alone. An old stamp can then only make a boot cold. Its masked boot ids name no boot, so a node that had the flag has one cold boot at the upgrade.

**Rejected.** A stamp that is stored together with each boot id: a crash between the two stores looks like a first use, and the boot after a restore is then warm.
Blocking all readings of the clock for a lease's duration after a migration, which would prevent stale reads without an exit: the pause outlasts the node's leases, so all its shards would fail over. Neither was built.

`TestBootFindsItsRecordUntilADisruption` replaces the two tests of the masks. `TestDefaultDeviceDetectsARestoredSnapshot` and `TestDefaultDeviceStopsANodeOnlyAfterARestore` put the file at `/dev/vmclock0` in a mount namespace.

**What remains.** Machines without the counter, which `TestRollbackOfDiskAndMemoryLosesNothing` shows, a snapshot from before the node first used the device, and the first two cases.
