# A room's message succeeds although one of its shards has refused it

Status: fixed

**Found by** an independent check of the clients (a model), from the code. It was not shown on real processes.

**Symptom.** The message of a Socket.IO room with a hash tag is sent in two shards. If one refused it and the other had a subscriber, `PUBLISH` succeeded, and the first shard's subscribers missed it.

**Cause.** `UNAVAILABLE` promises that nobody gets a message, so the error was discarded.

**Fix.** The reply is `UNKNOWN`.

**Test.** `TestRoomMessageThatOneShardRefusesDoesNotSucceed` covers only the choice of the reply.
