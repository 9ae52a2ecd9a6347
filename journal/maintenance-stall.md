# The stalls of 7 to 11 s

**Problem.** Both early runs of `large` stalled for 7 to 11 s in several regions at once, without a fault. Shorter runs never did.
I guessed a pause of the hosts, or a failover that fed itself. Both were wrong.

**How it was found.** Two separate clusters replayed an eightieth of `full` side by side, and both began to fail writes in the
same second, at a whole minute, ten minutes after their preload began. The one on two-core machines had 141 errors, canaries
unavailable for 7.7 s, and no expired promise. The preload wrote with `ONCE`, and a token's expiry was rounded up to a whole
minute. So all shards proposed a maintenance entry in the same millisecond: 12,500 replicas per node. Each entry scans records
that had left the caches, on the one apply worker. That the wait was in that queue is inferred; there is no trace.

Any application that uses `ONCE` in many shards would have had such a burst every minute, and so would keys that expire at midnight.

| Option | Verdict |
| --- | --- |
| Preload without `ONCE` | Done, since it saves work. It hides the fault and does not fix it. |
| Offset the rounding by the shard's id | Kept. Tokens then expire evenly. It cannot help with an expiry time that clients choose. |
| A limit on entries in flight per node | Not built: shards without a quorum would hold the slots. |
| One shard's turn every 5 ms per node | Kept. Alone, it would put key expiry behind seconds of token work each minute, and a read of an overdue key is slow. |

With turns only, one busy shard among 2,000 would delete 512 keys every 10 s and fall behind for ever. So a shard whose last
entry reached its bound skips the queue. The test fails without the queue (600 of 600 shards at once), and without that exception.

The preload no longer causes the burst, so later runs of `large` say nothing about this fix. It is tested in virtual time only.
