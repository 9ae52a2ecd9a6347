# TailStream never caught up on a slow link

Status: fixed

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** On links of 20 Mbit/s, a tail of 250 entries of 30 KB yielded none, and ended with `ErrUnavailable`.

**Cause.** Every attempt asked for 256 entries, which could not arrive within the deadline.

**Fix.** Each retry divides the count by 8, and each full batch within 600 ms doubles it. The tail then got all entries in 11 s.

**Test.** `TestTailStreamLowersItsCountOnASlowLink`.

**Cost.** After a failover, a tail needs up to eight reads to reach its full count again.
