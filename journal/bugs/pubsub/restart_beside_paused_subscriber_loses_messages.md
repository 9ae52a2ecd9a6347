# A restart loses messages while a subscriber's node is paused

Status: fixed

**Found by** an independent check of clients and scripts (a model), on real processes.

**Symptom.** A subscriber's node paused for 7 s while the only node of the publisher's region restarted. The subscriber missed about 800 messages whose `PUBLISH` had succeeded.

**Cause.** The new directory stopped polling a silent node after 1 s, and then counted as complete without that node's subscriptions.

**Fix.** From version 6, such a directory is *unproven* until the node has answered, or has been silent for the 14 s for which messages are kept. If no directory of its region is proven, a query also asks those of the two nearest other regions.

**Rejected.** Refusing `PUBLISH` meanwhile. A node that has just started cannot tell how long another has been down, so each such restart beside a failed node would refuse for 10 s.

**Cost.** `PUBLISH` takes a round trip to another region during that time. If those directories are unproven or unreachable too, it succeeds with the subscriptions that it has found.

**Test.** `TestRestartBesideAPausedSubscriberLosesNoMessage`.

**Rest.** The script still fails in about a third of its runs. In the three that an independent check (a model) traced, every lost message was waiting at the stopping node for the paused one, which is a [listed case](../../../docs/reference/messaging.md#lost-messages).
