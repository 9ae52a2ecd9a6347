# The tails of an unavailable shard delayed those of healthy ones

Status: fixed

**Found by** an independent check for regressions (a model).

**Symptom.** Beside 20,000 tails in a shard without a quorum, a healthy tail got its entries up to 9.2 s late.

**Cause.** Their first reads filled the 4,096 unanswered commands of the connection that all tails share.

**Fix.** Up to 50,000 of them are exempt from the connection's limits, and short replies behind them share an entry. They still count against the node's
buffers. The healthy tail then needed at most 0.1 s.

**Test.** `TestTailsOfAnUnavailableShardDoNotStopTheirConnection`.

**Cost.** One connection can hold 37 MiB more.
