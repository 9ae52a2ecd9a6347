# No write of a forwarded flood succeeded

Status: partly fixed

**Found by** the developer of [the fix for sudden delays](../replication/delay_step_stops_busy_shard.md) (a model), in virtual time.

**Symptom.** A node forwarded writes at twice the capacity of a link of 20 Mbit/s, with `link_mbit_s` absent or far too high. After 4 s, none succeeded for as long as the flood lasted.
A flood at the leader ended the same way, after it had caused a failover.

**Cause.** Only a limit of 12 MiB bounded the link's queue. That took 5 s, so every write arrived after its deadline.

**Fix.** While a heartbeat's round trip is at least 600 ms and twice its base, and still rises, the router halves the queue that forwarded writes may join. Otherwise the limit grows by a sixteenth
per heartbeat. In 40 s, 362 writes succeed instead of 35. The link carries about 390.
On real processes, the longest time without a success was 20 s with `50749f6`, and 0.8 s, 1.5 s and 10.2 s in three runs with the fix.

**Test.** `TestForwardedFloodMakesProgressOnALinkOfUnknownCapacity` failed before the fix.

**Failed attempt.** Halving at every long round trip also throttled a longer path without a queue: 244 of 800 writes succeeded instead of 755. It left a gap of 6 s in the case below.

**What remains.** The limit acts only once a heartbeat has crossed the queue, so the start of a flood can still fill it. At five times the capacity, the longest time without a success was 6.1 s.
At twice the capacity, with 200 ms more delay from its second second, it was 8.8 s: `TestDelayIncreaseOnAnOverloadedLinkOfUnknownCapacity` shows that. With a correct `link_mbit_s` it is 0.6 s.
A flood at the leader of three times a link of 5 Mbit/s still has gaps of 15 s.

**Cost.** Reasoned: after one such heartbeat on a busy link, the limit needs 3 s to double again.
