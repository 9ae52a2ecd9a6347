# Other clients' buffers disconnect a subscriber that reads

Status: fixed

**Found by** an independent check of the known issues (a model), from the code.

**Symptom.** While other clients held half of the node's client buffers, a large message and any later one disconnected a subscriber. While they held all, one message above 16 KiB did.

**Cause.** A backlog of 64 KiB counted as slow while the budget was scarce, whoever had filled it.

**Fix.** Subscribers then share an eighth of the budget, and the largest backlogs are disconnected first. Messages may exceed the budget by that eighth.
An independent check of the fixes for commands (a model) showed that one message to many stalled subscribers still exceeded both, and disconnected a reader. A refused write now displaces the largest backlogs.
A review (a model) found that each such write sorted all backlogs, so that 70 KB to 20,000 stalled subscribers took 16 s in a unit test. The refused writes of 100 ms now share the largest eighth of one scan, which takes 1.1 s.

**Limit.** With messages of 3 MB and 100 stalled subscribers, that check still saw a reading subscriber disconnected in 3 of 4 runs. A trace on real processes shows that this is the [listed case](../../../docs/reference/messaging.md#lost-messages)
of a backlog above 64 KiB while the buffers are half full. With buffers of 128 MiB, the reader was disconnected in 5 of 12 runs, each time with 2.7 or 2.9 MB unsent: the part of one message that the kernel had not taken at once.
The stalled subscribers had equal backlogs at that moment. With 512 MiB, it was disconnected in none of 12.

No order of disconnection can spare that reader, because it differs from a stalled one only after its link has carried the message, and the 100 copies exceed the limit before. The previous release disconnects it too.

**Cost.** The client buffers can exceed their limit by an eighth, which is within the quarter that pops may use.

**Tests.** `TestSubscriberKeepsItsBacklogWhileOthersFillTheBuffers`, `TestLargestBacklogIsDisconnectedFirst`, `TestFanOutBeyondTheBudgetDisconnectsNoSubscriberWithoutABacklog`. `TestFanOutBeyondTheBudgetScansTheBacklogsRarely` failed before the last change.
