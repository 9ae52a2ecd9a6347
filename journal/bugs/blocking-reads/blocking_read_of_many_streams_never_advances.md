# A blocking read of many streams failed at every attempt

Status: fixed

**Found by.** An independent check of the fixes in the Redis server (a model).

**Symptom.** `XREAD BLOCK` of 100 streams, each with an unread entry of 90 KB, always exceeded the reply limit.

**Cause.** [A shortened reply](../clients/socket_io_streams_adapter_stops_at_reply_limit.md) kept one entry of every stream, although explicit ids do not need that.

**Fix.** If one entry of each stream does not fit, the reply ends before the first stream that exceeds the limit.

**Not changed.** A read with `+` still gets the error. So does one that has waited, since its ids may have been `$`. Its repetition with explicit ids succeeds.

**Tests.** `TestBlockingXReadReturnsTheEntriesThatFit`, whose case for the error now names `+`, and `TestResumedXReadOmitsNoStream`.

**Cost.** The last streams wait for as long as the first ones fill each reply (reasoned).
