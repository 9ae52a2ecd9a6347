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
