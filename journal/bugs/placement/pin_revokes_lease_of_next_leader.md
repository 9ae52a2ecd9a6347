# A pin revoked the read lease of the region that was to lead

Status: fixed

**Found by.** An independent check of placement and hints (a model).

**Symptom.** A learner with a lease read remotely after it was pinned as the leader: for 1 s, or for as long as a voter was down.

**Cause.** Until it was a voter, the plan had it neither as the leader nor as a reader.

**Fix.** It keeps its lease until it leads, unless the plan already has five other readers.

**Test.** `TestPinnedLeaderKeepsItsReadLeaseUntilItLeads`. The 20,000 simulator seeds from 918300000 on passed at `97351c5`.

**Cost.** Writes keep waiting for that region meanwhile, as they did before the pin.
