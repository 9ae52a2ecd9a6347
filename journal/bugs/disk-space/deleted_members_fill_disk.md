# Deleting large sets filled a nearly full disk

Status: fixed

**Found by** the developer of write admission (a model), in a test of the disk reserve.

**Symptom.** Three disks of 1 GiB were filled to their reserve with sets of 1 KB members. After `DEL`, which `status` advises, all nodes exited with `ENOSPC`.

**Cause.** A member is a part of its record's key. Its removal writes that key up to four times: as Pebble's deletion, as a tombstone, in the change index, and as the tombstone's deletion.
Maintenance removed members at full speed, while sweeps and compactions waited for their delays, and the hold for bulk loads took the deletions for a load.

**Fix.** Below a member's reserve, the leader paces the removals by the space that remains above half the reserve, down to 128 KiB of keys per second. A node below its reserve
holds back no compaction, collects garbage without a delay, and keeps no extra tombstones for running copies.

**Tests.** `TestRemovalOfDeletedMembersIsPacedOnANearlyFullDisk` failed before the fix. The changes to compactions were tested only on real processes: the same run now keeps about 200 MiB free.

**Cost.** On a nearly full disk, deleted collections and expired keys free their space over minutes. Meanwhile the free space can cross the reserve several times, and writes that add data are then refused again.
