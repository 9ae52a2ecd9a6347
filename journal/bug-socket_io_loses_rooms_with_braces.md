# Socket io loses rooms with braces

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** `io.to("{acme}general").emit(...)`, with the room's user at another server.

**Symptom.** 0 of 10 events; 2 of 2 runs. Control (room `acme-general`): 10 of 10.

**Cause.** The adapter subscribes to `socket.io#/#*`, which covers the shard `default`, and publishes to `socket.io#/#{acme}general#`, which is in `acme`
(internal/redis/command/channel.go).

**Proposed fix, not checked.** State in the guide that room names must have no braces, or that the adapter needs a tagged prefix (`key: "{socket.io}"`, not
run). Or also match the patterns without a tag for every channel.

**Test.** `test/knownbugs/testdata/socket_io_loses_rooms_with_braces.py`, which is expected to fail. No fix has been attempted.
