# One changed bit in a change index made a resumed cache lose a key

Status: fixed

**Found by** an independent check of the core (a model), on real processes.

**Symptom.** A key was deleted and written again. The Raft index of the deletion's entry then rose in the leader's change index. Each cache that resumed from that leader returned null for the key.

**Cause.** An entry's hash did not cover its index, so the old deletion counted as the last change. An entry whose index fell, or that was lost, would have hidden its writes.

**Fix.** From version 6 on, the key of an entry also holds the index of the entry before, and its hash covers both. The replica's state holds the last one. A list with a wrong hash or a gap is not used, and the shard is scanned instead.

**Cost.** An entry takes 8 bytes more. Entries from before `upgrade finalize` stay unprotected until they are trimmed, and the loss of one that a copy wrote does not show. An entry with a raised index makes every later pass of that replica scan.

**Test.** `TestChangeIndexIsNotUsedWithAChangedOrLostEntry` flips every bit of three keys, and failed before the fix.
