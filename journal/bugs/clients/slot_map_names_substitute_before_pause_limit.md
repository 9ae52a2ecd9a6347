# A pause of 0.8 s reordered the writes of an ioredis Cluster

Status: fixed

**Found by** an independent check of the client libraries (a model).

**Symptom.** With `slotsRefreshInterval`, the earlier of two acknowledged writes won in up to 50 of 400 keys.

**Cause.** `CLUSTER SLOTS` names a substitute after 600 ms of silence, and a resumed node refuses waiting writes only after a pause of 1 s.

**Fix.** The substitute delays a cluster client's first command for a gained slot by 700 ms. By then the paused node has either resumed and submitted its input,
or will refuse it. [Delays in the network](moved_read_runs_after_later_write.md) are another case.

**Test.** `TestNewOwnerWaitsForCommandsAtThePreviousOwner`.

**Cost.** A connection of node-redis or an ioredis `Cluster` stops for 700 ms per change. So does one whose first command comes within 10 s after a change, a
pause or the start of its node, in a region with several nodes; that delay adds to its deadline.
