# Replicas are never ticked

**Problem.** Raft relies on ticks to repair a lost append or a lost commit index. The first design ticks a leader for
1 s after each proposal, with a heartbeat every 200 ms. Most writes of a chat workload are isolated, so each would be
followed by 5 rounds to 2 followers and back: 20 messages on top of the write's own 8, on capped links.

**Choice.** Every response carries the follower's commit and applied index. The leader sends a heartbeat only to a
follower that has not confirmed the last entry, the commit index and a grant within a round trip plus 250 ms. Without
loss, a write causes no heartbeat. `TestIdleShardSendsNothing` sees 0 batches in 2 minutes with a reader's lease alive.

Ticks had two more jobs. A leader that is cut off now steps down by an explicit rule (2 s without a lease and no
responsive quorum), and a handoff aborts on its own timer. The library's random election timeout is never used, so runs
are reproducible.

**Resends must not pile up.** A fixed resend interval turns a backlog into a collapse when thousands of shards fail over
together. Options were the transport's queued bytes, or an echo. Queued bytes include what is merely in flight, are
shared with other senders, and do not see the receiver's loop. So each batch echoes the send time of the last batch
received. A message is repeated only once the peer has echoed a later time, which proves loss and not delay.

**Readers of a busy shard.** The starting rule grants once a reader's acknowledged index reaches the commit index. Under
steady writes a reader 250 ms away never reaches a commit index that advances after 70 ms. Granting is safe at any time,
so a reader also qualifies when its acknowledgements are timely.

**ReadIndex is not used.** A leader that can commit also gets its followers' grants, in the same round trip.

**Failover in virtual time** (`TestWritesResumeAfterFault`: voters in tokyo, singapore and frankfurt, a reader in
frankfurt, a writer in virginia, worst of 8 seeds; the writer's first reply alone takes 0.49 s):

| Fault | at the leader | at the reader | at the third voter |
| --- | --- | --- | --- |
| crash, pause, isolation, cannot send | 2.63 s | 1.52 s | none |
| cannot receive | 2.83 s | 2.02 s | none |
| disk stall | 2.92 s | 1.25 s | none |
| restart | 1.95 s | 0.65 s | none |
