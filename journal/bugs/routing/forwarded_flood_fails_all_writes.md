# No write of a forwarded flood succeeded

Status: fixed

**Found by** the developer of [the fix for sudden delays](../replication/delay_step_stops_busy_shard.md) (a model), in virtual time.

**Symptom.** A node forwarded writes at twice the capacity of a link of 20 Mbit/s, with `link_mbit_s` absent or far too high. After 4 s, none succeeded for as long as the flood lasted.
A flood at the leader ended the same way, after it had caused a failover.

**Cause.** Only a limit of 12 MiB bounded the link's queue. That took 5 s, so every write arrived after its deadline.

**Fix.** While a heartbeat's round trip is at least 600 ms and twice its base, and still rises, the router halves the queue that forwarded writes may join. Otherwise the limit grows by a sixteenth
per heartbeat. In 40 s, 362 writes succeed instead of 35. The link carries about 390.
On real processes, the longest time without a success was 20 s with `50749f6`, and 0.8 s, 1.5 s and 10.2 s in three runs with the fix.

**Test.** `TestForwardedFloodMakesProgressOnALinkOfUnknownCapacity` failed before the fix.

**Failed attempt.** Halving at every long round trip also throttled a longer path without a queue: 244 of 800 writes succeeded instead of 755. It left a gap of 6 s in the case below.

**Second fix.** That limit acts only once a heartbeat has crossed the queue, and the leaders' window once a write has. A [backlog meter](../../../docs/internals/flow-control.md#links-and-windows) now follows the transport's acknowledgments,
and limits both from the first overdue bytes. These are the longest times without a success, over six seeds in virtual time, without `link_mbit_s`:

| Flood | Before | After |
| --- | --- | --- |
| Forwarded, five times 8 Mbit/s | 4.7 to 10.4 s | 1.5 to 2.8 s |
| The same after 5 s at 60% of the link | 6.0 to 9.8 s | 1.3 to 2.7 s |
| At the leader, three times 5 Mbit/s | 8.8 to 11.5 s | 0.2 to 3.6 s |
| The same over 20 shards | 2.4 to 9.5 s | 1.4 to 3.1 s |
| At the leader, twice 20 Mbit/s, with 200 ms more delay | 4.3 to 12.9 s | 0.6 to 1.2 s |
| No flood: forwarded writes of 5 MB/s, with 200 ms more delay | 1.0 to 1.2 s | 1.0 to 1.2 s |

`TestSuddenFloodMakesProgressOnALinkOfUnknownCapacity` and `TestDelayIncreaseOnAnOverloadedLinkOfUnknownCapacity` failed before it.

**Third fix.** On real processes, at three times 5 Mbit/s, that ended the gaps at the leader (0.3 s instead of 11.3 s), but left 8.5 to 15.6 s of 22.8 s in a forwarded flood. The link was full of writes that
had spent a part of their deadline in admission, and then missed it in the two queues. The router now holds a write back unless its time covers twice the measured queue, and the gap is 0.6 s (one run).
In virtual time, the first two cases above now have 0.9 to 1.8 s. `TestFloodWithShortDeadlinesMakesProgressOnALinkOfUnknownCapacity` failed before it, with 15 successes against 57 to 70.

**Two regressions.** A review (a model) forwarded one large write every 2 s beside 20 writes of 20 KB a second, at a fifth of a link without `link_mbit_s`. Both fixes took the recent deliveries for the capacity.

- After the second, one write of 2 MB counted as a queue, and 28 of 600 small writes were refused on 60 Mbit/s. A forwarded write of 512 KiB or more that finds no queue now raises the limit by its size until it is delivered.
- After the third, 10 of the 15 large writes were refused instead, also with 100 Mbit/s. A write's own size now counts at most as much as the queue before it.

No write of 1 to 3 MB fails on 60 or 100 Mbit/s now, and floods of 92 KiB to 1.2 MiB succeed about as often as before. `TestOccasionalLargeWritesFailNoWriteOnALinkOfUnknownCapacity` fails without either change.

**Failed attempts at these two.**

- Exempting a leader's large batches too left gaps of 5.4 and 6.0 s in the fifth case.
- A limit on the unanswered writes left 13 and 15 s on real processes.
- A limit that ended with the queue released all waiting writes at once: 22 s in the first case.
- A limit from the highest recent rate, or with 550 ms instead of 400, left 6 to 9 s in the first and fifth case.
- Taking every overdue byte for a queue gave the last case gaps of over 6 s in 3 of 24 seeds, even with a floor of one second of its earlier deliveries.

**Cost.** Reasoned: after one late heartbeat on a busy link, the first limit needs 3 s to double again. Writes that frankfurt forwards to tokyo at three times 5 Mbit/s succeed 64 to 94 times in 25 s, against 104 to 139, but with gaps of 0.8 s instead of up to 6 s.
The flood over 20 shards still expires node leases, as before, because the shards together get twice the limit.
