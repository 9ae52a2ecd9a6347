# Successful scripts lose their messages beyond 32 MiB of held ones

Status: partly fixed

**Found by** a review of the manual's list of lost messages (a model).

**Symptom.** While no directory answers, a client pipelines 40 scripts that each publish 1 MiB. All succeed, and the last 9 messages are dropped.

**Cause.** A node [holds](block_loses_message_without_directory.md) at most 32 MiB of messages. A script's messages are known only once it has taken effect.

**Fix.** From 16 MiB of held messages on, a connection that has some of them gets `UNAVAILABLE` for a block or a script that may publish, before that takes effect. A repeat with `ONCE` still gets its stored reply.

**What remains.** The other 16 MiB overflow if the requests that are already in flight, or the first ones of further connections, publish more.

**Failed attempts.** Both drop no message, and refuse the publishing requests of all connections from 32 MiB on. Both pass the test of this bug. They then got a pipeline of 800 such scripts, on a server with an in-memory shard and 512 MiB of client buffers.

1. Without another limit, the node held 800 MiB outside every memory budget, because all scripts had started before the first message was held. One client could exhaust its memory.
2. With held messages counted as client buffers, it held 511 MiB, and 289 applied scripts got `UNKNOWN`. A minute later, the buffers were still full, and another client's `GET` and `SET` of 2 MiB in another shard were refused.

Neither delivered that backlog when the outage ended, because it overflowed the buffers of the subscriber on the same node. In two runs each, 206 and 267 of 800 messages arrived, and 51 and 402 of 511.

**Not built.** Reserving each script's maximum of 4 MiB and 10,000 messages before it starts would allow a node four such scripts in flight. Writing the excess to disk would only raise the limit.

**Cost.** The refusal also hits requests for other shards, and scripts that compute their commands' names.

**Tests.** `TestBacklogOfHeldMessagesRefusesItsConnectionsScripts` fails without the fix. `TestPipelinedScriptsLoseNoMessageDuringALookupOutage` has the expected failure.
