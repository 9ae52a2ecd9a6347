# Writes that find their leader just before the deadline

**Problem.** An end-to-end test failed once in CI. It killed a region and wrote to a new shard, and the reply was `UNKNOWN`. The node's log
had the lease expire about 1.5 s into the command's 1.8 s. The likely order is that the catalog elected a leader and created the shard, and the router sent
the write with a few milliseconds left. Since the deadline fell from 2.5 to 1.8 s, it nearly equals the time of a failover, so every
failover has such writes. An application can repeat a refused write, but needs a `ONCE` token for an unknown one.

In virtual time, with the leader 200 ms away and elections at steps of 20 ms, three steps ended with an unknown outcome.

| Option | Verdict |
| --- | --- |
| Only let the test repeat the write | The reply is legal, and a slow disk can always cause it, so the test does repeat an idempotent `SET`. Alone, that gains users nothing. |
| A longer deadline | JedisCluster resends after 2 s. |
| Refuse within a fixed last quarter of the deadline | It also refuses local writes that need a fifth of those 450 ms. Not measured. |
| The rule for congested writes, which needs 625 to 1,250 ms | It would refuse nearly every write that waited through a failover. Not measured. |
| Refuse if less than the round trip to the leader plus 150 ms is left | Chosen. No step has an unknown outcome. |

The rule covers only writes that have waited for half of their timeout, or a short `--command-deadline` would refuse all of them.
It costs the writes that would have committed in less than the allowance: those of about 80 ms per failover now need a retry.

## New shards on an added node

On a busy machine, the client libraries' test failed in the same way, with no fault: it wrote to a new shard just after a node had joined.
An added node owns slots at once, so it is the first leader of new shards, but the restart rule kept it from campaigning for 1.5 s.
Wrong guess: that the reply to its join request was lost. That came from my script, whose added node the emulator did not route to.

Leading such shards from another region meanwhile would give them a wrong home. Instead the rule now skips the first boot of a node id, which
cannot have granted anything. A restored snapshot always lists an earlier boot. In virtual time, the slowest of 300 first writes fell from 1.65 s to 0.42 s.
