# Socket.IO lost the broadcasts to rooms with braces

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** `io.to("{acme}general").emit(...)` delivered 0 of 10 events to another server.

**Cause.** The Redis adapter subscribes to `socket.io#/#*`, which covers the shard `default`, and publishes to `socket.io#/#{acme}general#`, which is in `acme`.

**Fix.** A channel of the form `prefix#/...#` with a tag after its prefix is published in both shards. Only patterns can match it in `default`.

**Test.** `TestRoomWithBracesReachesThePatternOfItsNamespace`.

**Failed and rejected attempts.** Matching all channels against the patterns of `default` would send every `PUBLISH` of a region to the two directories of that
shard.

**Cost.** A second query for such channels. If one copy is sent and the other finds a full link, `PUBLISH` counts only the first.
