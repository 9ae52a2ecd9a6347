# A pop of 4 MB on 0.25 Mbit/s never returned

Status: fixed

**Found by** an independent check of [slow pops](slow_link_never_delivers_popped_elements.md) (a model), on real processes.

**Symptom.** The elements were removed, and no reply arrived within 400 s, although the link needs 133 s. On faster links, the next pop waited for about two more transfers.

**Cause.** The trace showed that the leader closed the connection with the result about every 56 s, while bytes arrived at the full rate. There were two causes:

- A socket closes once a write of 256 KiB has blocked for 30 s. Linux wakes a writer only when a third of its send buffer is free. With a buffer of 4 MiB, that takes 45 s of this link.
- The leader answered each repeat of the pop with another copy of the result, up to 16 MiB. That filled the buffer, and occupied the link after the first copy.

**Fix.** Connections to peers have no such timeout. They already end when their bytes stay unacknowledged for about a second. A leader also refuses a repeat while that pop's result, of over 64 KiB, is still in its queue to the sender.
If other messages make the queue grow, it cannot tell, and sends a copy as before.

One run each on real processes, at 0.25 Mbit/s:

| Change | Pop of 4.16 MB | Next pop, of 200 KB | Pop of 8.32 MB |
| --- | --- | --- | --- |
| None | No reply in 400 s | | Not run |
| No timeout | 136 s | `UNAVAILABLE` | Not run |
| No copies | 136 s | 6.8 s | Its connection still closed about every 56 s. |
| Both | 136 s | 6.8 s | 272 s |

**Cost.** A peer whose event loop hangs keeps its connections, with the queues' usual limits. The refused repeats count as congestion of that shard at the sender, as they did from 16 MiB on.

A client's connection had [the first cause too](slow_client_loses_result_of_pop.md).

**Tests.** `TestDialedConnectionOutlastsAFullSendBuffer` and `TestRepeatsOfAPopQueueNoCopyOfItsResult` fail without their fixes. `TestLostResultOfAPopIsSentAgainOnALinkThatNeverDrains` fails without the rule for a growing queue.
