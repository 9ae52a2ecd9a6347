# One changed bit in a change index made a resumed cache lose a key

Status: fixed

**Found by** an independent check of the core (a model), on real processes.

**Symptom.** A key was deleted and written again. The Raft index of the deletion's entry then rose in the leader's change index. Each cache that resumed from that leader returned null for the key.

**Cause.** An entry's hash did not cover its index, so the old deletion counted as the last change. An entry whose index fell, or that was lost, would have hidden its writes.

**Fix.** From version 6 on, the key of an entry also holds the index of the entry before, and its hash covers both. The replica's state holds the last one. A list with a wrong hash or a gap is not used, and the shard is scanned instead.

**Cost.** An entry takes 8 bytes more. Entries from before `upgrade finalize` [stay unprotected](unhashed_changes_reach_caches.md) until they are trimmed. An entry with a raised index makes every later pass of that replica scan.

**Test.** `TestChangeIndexIsNotUsedWithAChangedOrLostEntry` flips every bit of three keys, and failed before the fix.

## Entries of a copy

**Symptom.** A copy writes its entries in the order of their keys, so none names the one before, and the loss of one did not show. A review of the fix (a model) found that by reading.

**Fix.** A list that reaches such an entry is used only if all stored entries have the size that the state records. The copy also records its highest entry, whose loss would otherwise hide all of them.

**Cost** (reasoned). A pass from before a replica's last copy reads that replica's whole change index, which has up to 3% of the shard's size. Above 64 MiB, it scans the shard instead.

**Test.** `TestChangeIndexOfACopyIsNotUsedWithALostEntry` failed before the fix.
