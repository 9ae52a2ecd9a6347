# Reads of a busy key failed behind a slow leader

Status: fixed

**Found by** an independent check of slow nodes and links (a model).

**Symptom.** The leader's node was delayed by about 0.3 s each way. In the farthest region, every read of a key that was being written got `TRYAGAIN`.

**Cause.** The nearest reader redirected the read after 500 ms. The router counted the leader as degraded and chose a relay, which took the delay for congestion
and refused the read.

**Fix.** A read goes directly to a leader that answers heartbeats, once another member has confirmed its role.

**Test.** `TestReaderWithoutALeaseReadsABusyKeyOfASlowLeader` in `test/protocol`.

**Cost.** None known.
