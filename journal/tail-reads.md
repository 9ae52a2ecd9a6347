# Reads of a changing key at a lease holder

**Problem.** A holder blocks reads of a key from the arrival of an entry until it hears of the commit. That takes the round trip
from the leader to the *farthest* holder. A near holder was slower than forwarding.

`TestTailReadWaitsAtMostOneRoundTripToTheLeader`, in virtual time: the holder is 70 ms from the leader, and the farthest one 250 ms.
It gets 100 reads a second of one stream's tail, for 20 s. A read is slow from 10 ms.

| Option | Slow at 1 / 5 / 50 writes a second | Median at 50 | Maximum | Messages at 5 |
| --- | --- | --- | --- | --- |
| Wait for the commit | 19.5% / 72.6% / 99.8% | 238 ms | 255 ms | 985 |
| Early accept notifications, as in Bodega | 12.9% / 57.2% / 99.8% | 157 ms | 172 ms | 1,410 |
| Ask the leader for its commit index | 19.5% / 72.6% / 99.8% | 70 ms | 71 ms | 3,813 |
| Send entries to near holders later | 5.8% / 28.8% / 96.4% | 65 ms | 83 ms | 985 |
| The last two (`c6bf2a8`) | 5.9% / 28.9% / 96.4% | 65 ms | 71 ms | 2,177 |

Writes took 253 ms at the median in every row.

**Notifications** were only emulated: the test told the holder of the farthest acknowledgement after the direct path's delay. The history
checker then reported a violation, as expected, since the holder applies an entry before the leader knows of its commit. The leader would
have to block reads too, and its region usually has the most.

**Both others are kept.** The delay makes fewer reads wait. The query bounds the wait when a holder is slow or has failed, in which
case reads used to wait 500 ms before they were forwarded. Reads that block in one loop iteration share a query.

**Costs.** The delay takes a timer per append and near holder. A near holder's queueing beyond 8 ms now delays the commit. Neither was
measured on real processes.
