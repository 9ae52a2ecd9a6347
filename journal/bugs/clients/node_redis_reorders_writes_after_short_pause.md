# A resumed node overwrote later writes of node-redis

Status: fixed

**Found by** an independent check of the client libraries (a model).

**Symptom.** One of a region's two nodes was paused for 3 s. Two `SET`s of a cluster client both got `OK`, and the earlier one remained.

**Cause.** The other node announced itself as the substitute, so the second `SET` went there. The resumed node then ran the first, which had waited in its
socket or in the network.

**Fix.** The node [refuses writes that waited during a pause](../commands/resumed_node_replays_acknowledged_write.md). After a pause of 1 s, or when it hears no other
node, it also fences the connections that have used only its own slots. It closes those of node-redis, which reconnects. ioredis half-closes the connection to a
node without slots, so its next write is refused if a FIN follows within 20 ms. [The general case of two connections](moved_read_runs_after_later_write.md)
remains, and includes a connection that has sent no key with a hash tag.

**Test.** `TestShortPauseAffectsOnlyClientsThatFollowSubstitutes`, `TestUnreachableNodeClosesClusterConnectionsOfNodeRedis`,
`TestResumedNodeRefusesWritesThatIoredisHasAbandoned`.

**Failed and rejected attempts.** The push `MOVING` would replace the connection without an error. By the source of node-redis, it needs an address, which
replaces the one that the application configured.

**Cost.** Writes that arrive during such a pause get `UNAVAILABLE`. A standalone node-redis client whose keys all happen to be in the node's slots is
disconnected too.
