# A forwarded pipeline was refused on an idle slow link

Status: fixed

**Found by** an independent check of overload (a model).

**Symptom.** On links of 10 Mbit/s, 41 to 104 of 600 pipelined `SET`s of 1,000 bytes got `UNAVAILABLE`.

**Cause.** The router's smallest queue limit had been lowered to 64 KiB, but received bytes were acknowledged only after 128 KiB or 200 ms, so the link idled.

**Fix.** The replication and read classes are acknowledged after 16 KiB.

**Test.** `TestAcknowledgementPrecedesTheSmallestQueueLimit` failed before the fix.

**Cost.** Reasoned: up to one small write per 16 KiB received. Throughput was not measured.
