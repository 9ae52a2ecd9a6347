# A lagging voter copies into a spool

**Problem.** The first design updates a lagging voter's records in place, and installs the result as a snapshot.
Working through the schedules before writing it showed two faults.

1. Deadlock. The voter has copied part of a delta from leader L, at index i. L dies. X is elected with the lagging
   voter's vote. X has entry i but does not know that it is committed, and cannot commit without the lagging voter, which
   cannot finish because no source has *applied* i.
2. Raft refuses a snapshot whose last entry is already in the log, and expects the entries to be applied. The records
   would already be ahead of the applied index.

**Options.** Restart from an empty copy in both cases, which turns a 5 s failover into a full copy. Or leave the records
untouched: write the delta to a separate key range, and merge it after the snapshot is durable.

**Choice: the spool**, for replicas that have records. It writes the delta twice, but the delta is small, the merge needs
no peer, and a spool can always be thrown away. A new learner has nothing to protect, and is copied in place.

**Staging precedes the learner.** A learner receives every write and holds back log truncation, for hours if the link is
slow. So the bulk of a copy is made with no Raft identity, and the learner is added only for the last pass.
