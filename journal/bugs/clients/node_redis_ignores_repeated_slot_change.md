# node-redis ignored a node's second failure

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** 30 s after a restarted node became silent, its slots still got no reply.

**Cause.** The id of `SMIGRATED` was a checksum of the change, and node-redis ignores every id in `smigratedSeqIdsSeen`.

**Fix.** A node's failure report carries a value that it replaces whenever a node of its region becomes silent. The id includes the sum of those values, on
which the region agrees before the push is due.

**Test.** `TestRepeatedMigrationHasANewID`, `TestEachSilenceHasItsOwnDigestInARegion`.

**Failed and rejected attempts.** By its source, node-redis fails if it applies one change twice at once, which rules out random ids. A single announcing node
would miss clients without a connection to it.

**Cost.** One field in peer protocol 4. If a report changes between the pushes of two nodes, their ids differ, and node-redis can emit an `error` event
(reasoned).

**Sweep.** 20,000 simulator seeds from 713000000, with this change on 738c3f8: no wrong answer. Seeds 713001387 and 713007338 recover after 5.02 s, and fail identically without it.
