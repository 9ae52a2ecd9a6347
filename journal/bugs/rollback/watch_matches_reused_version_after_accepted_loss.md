# After an accepted loss, a WATCH passed although its key had been written

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** Clients watched a key whose last writes were then lost. A later write got the same log index, and 6 of 12 blocks overwrote it.

**Cause.** A key's version was its log index, which an accepted loss reuses under the same shard id.

**Fix.** From cluster version 6, a version includes the term epoch of its entry. A `WATCH` of a surviving write stays valid.

**Cost.** After an accepted loss, each written key takes up to 3 more bytes. Shared tails still compare versions without the epoch.

**Test.** `TestWatchOfALostWriteFailsAlthoughItsIndexIsReused`.
