# A stream consumer that fell 8 MiB behind never continued

Status: fixed

**Found by.** An independent check of the client libraries (a model).

**Symptom.** A Socket.IO server that was paused for 4 s got no further broadcast.

**Cause.** Its `XREAD BLOCK COUNT 100` exceeded the reply limit, and the adapter repeated the same read without end.

**Fix.** A blocking read that does not fit is repeated with an equal share of the limit for each stream that has entries, and then with one entry each. It checks `TRIMMED` for all streams first.
No stream is left out, since a client that repeats `$` would skip its entries. [A later fix](../blocking-reads/blocking_read_of_many_streams_never_advances.md) makes an exception for explicit ids.

**Rejected.** Shortening a read without `BLOCK`, or in a block: its caller may take the reply for the whole stream, and delete it.

**Test.** `TestBlockingXReadReturnsTheEntriesThatFit`.

**Cost.** Such a read scans its entries two or three times (reasoned).
