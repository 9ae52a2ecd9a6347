# An interrupted backup blocked its source's other exports

Status: fixed

**Found by** an independent check of backups, on real processes. No release has this bug.

**Symptom.** A node was killed during three backups of 64 shards with values of 1 MiB. The next backup, of 22 bytes that the same source led, failed after 61 s.

**Cause.** The abandoned streams kept their unsent chunks until they timed out. Those filled the 64 MiB that all exports of a node share, so no other export could read a chunk.

**Fix.** A reliable stream may always have one chunk, so the shared limit bounds only its reading ahead. The limit of 256 exports bounds the rest, as it does for unacknowledged chunks.

**Test.** `TestStalledStreamsDoNotBlockAnotherDownload`.

**Limit.** Abandoned streams still count among those 256 until they time out.
