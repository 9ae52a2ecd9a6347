# One pipeline of slow reads blocked a node's large writes

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** A `SET` of 10 KB got no reply for 37 to 41 s, while another connection ran one write and 290 `SINTERCARD`.

**Cause.** The connection took the node's only permit for large input when it queued the write, and kept it while it ran the reads.

**Fix.** Before a direct read, a connection submits its queued requests and releases the permit, if 10 ms have passed.

**Test.** `TestSlowReadsDoNotHoldTheInputPermit`.

**Cost.** One clock reading per direct read behind a queued request (not measured).
