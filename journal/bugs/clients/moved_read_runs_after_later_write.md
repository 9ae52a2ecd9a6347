# A redirected read ran after a later write

Status: fixed

**Found by** an independent check of the client libraries (a model).

**Symptom.** When a node was added, a `GET` of an ioredis `Cluster` returned the value of a `SET` that was sent after it.

**Cause.** The read got `MOVED` behind unanswered commands, the node ran the connection's later writes, and the client then repeated the read. With
`slotsRefreshInterval`, the client also changed its map while the read was still on its way.

**Fix.** The read runs as usual. `MOVED` replaces its reply only if no later command of its shard has arrived, and a command that crosses it gets `UNAVAILABLE`.
A connection that has pipelined within a shard gets it only when the client must change its map. The new owner [delays the first
command](slot_map_names_substitute_before_pause_limit.md) by 700 ms, so that those at the previous owner finish.

**Test.** `TestIoredisGetsNoMovedBeforeALaterCommandOfTheShard`, `TestCommandsThatCrossAMovedAreRefused`,
`TestIoredisThatPipelinesWithinAShardLeavesOnlyARemovedNode`, `TestNewOwnerWaitsForCommandsAtThePreviousOwner`.

**Failed and rejected attempts.** Redirecting the later commands too, as Valkey does: ioredis sends new commands to the new node after the first `MOVED`, so
they pass the redirected ones.

**Cost.** That delay. A `Cluster` that pipelines within shards uses an added node only with `slotsRefreshInterval`. Commands that cross a `MOVED` fail.

**What remains.** A command that takes over 700 ms longer than its successor, or a client that connects to the new owner over 10 s after the change, or again after a lost connection. Neither library lets a node see the order:
`getInfoFromNode` in ioredis 6.2 replaces `slots` without regard to unanswered commands, and `#handleSmigrated` in node-redis 6.4 unpauses the destination before it awaits those of the source.
Their connections carry no client id and no sequence number, so the new owner receives the same bytes as from an unrelated client. Only refusing every foreign slot would keep the order,
and that fails standalone clients and the commands of each planned change. Await each command, use one block, or use a standalone client.

Nodes can now [identify an ioredis `Cluster`](ioredis_cluster_loses_watch_in_planned_restart.md), so a fixed cutover was considered again, and not built: the old owner would refuse such a client's
moved slots from some time on, and the new one would wait for that time and a deadline more. With a refresh every second, that wait is 2.8 s at every planned change, which exceeds the deadline of the waiting command.
A client without `slotsRefreshInterval` would fail until a `MOVED`, whose repeat reorders the command. A node-redis cluster still has the handshake of a standalone client.

**Expected failure.** `test/knownbugs/testdata/moved_read_runs_after_later_write.py` shows the remainder with ioredis 6.2.0, all the guide's options, and 1.5 s of delay to the previous owner.

**Outcome.** With [one table of libraries](../../client-contract.md), this client has a constant slot map. `TestClientsKeepOrderAndConditionsWhileNodesFail` replaces the script.
