# XREAD BLOCK from $ returns an entry from before the call

Status: partly fixed

**Found by** an independent check of blocking reads (a model), on real processes.

**Symptom.** A caller of a shared ioredis connection repeated another caller's `XREAD BLOCK ... $` just after its null reply, and got an entry that had been acknowledged up to 123 ms before its call.

**Cause.** Any repeat within 50 ms on such a connection [kept the earlier `$`](../clients/socket_io_streams_adapter_loses_first_broadcast.md).

**Fix.** The exception now needs the exact behavior of Socket.IO's Streams adapter: one stream, a `COUNT`, and a connection that has sent no other command to a shard. Another program with that behavior still gets the earlier `$`.

**Why no fix exists.** The adapter and the other caller send the same bytes at the same times, and need opposite replies. Without a lease, a null reply describes a state that is half a round trip old, so an entry of that interval is either missed by the loop or precedes the next call.
Other loops from `$` miss those entries, as on Valkey.

**Failed attempt.** Without the exception, `TestRepeatedPollMissesNoEntry` missed its entry. The adapter would then lose broadcasts in its documented configuration, without a fault: 2 of 40 servers did before the exception.
Only the guide's module for recovery reads from an id, and programs without recovery do not use it.

**Test.** `TestRepeatedReadOutsideAPollingLoopStartsAtItsCall`, `TestRepeatedPollMissesNoEntry`, and the expected failure `TestSecondCallerOfAPollingLoopStartsAtItsCall`.
