# A restart loses messages while a subscriber's node is paused

Status: fixed

**Found by** an independent check of clients and scripts (a model), on real processes.

**Symptom.** A subscriber's node paused for 7 s while the only node of the publisher's region restarted. The subscriber missed about 800 messages whose `PUBLISH` had succeeded.

**Cause.** The new directory stopped polling a silent node after 1 s, and then counted as complete without that node's subscriptions.

**Fix.** From version 6, such a directory is *unproven* until the node has answered, or has been silent for the 14 s for which messages are kept. If no directory of its region is proven, a query also asks those of the two nearest other regions.

**Incomplete fix.** If those directories were unproven or unreachable too, `PUBLISH` still succeeded with the subscriptions that it had found. A review (a model) noticed that this added a case to the list of lost messages.
With all other nodes restarted beside the paused one, 896 of 1,200 accepted messages were lost in virtual time, and 915 with a restart in a partition of 9 s.

A directory now also reports whether it may lack sessions: from its start, or from the end of an isolation in which one expired, until its proof or for 15 s (22 s in a large cluster). If all that reply do, the query waits,
and gets `UNAVAILABLE` at its deadline. A node that has announced a planned stop has no subscribers, and delays no proof. Without that rule, a stop just after a rolling restart refused all messages.

**Cost.** `PUBLISH` takes a round trip to another region while its own directories are unproven. It is refused for up to 15 s if the directories of its own and the two nearest regions have all restarted or been cut off,
and a node is silent. A node that has just started cannot tell how long another has been down. A planned stop notifies all nodes of its region.

**Tests.** `TestRestartBesideAPausedSubscriberLosesNoMessage`. These three fail without the refusal: `TestRestartOfAllOtherNodesBesideAPausedSubscriberLosesNoMessage`, `TestRestartDuringAShortPartitionLosesNoMessage` and
`TestReturnedDirectoriesBesideAPausedSubscriberLoseNoMessage`. Its limits: `TestRestartBesideAFailedNodeRefusesMessagesOnlyForTheirRetention`, `TestPlannedStopJustAfterARollingRestartRefusesNoMessage`, `TestIsolatedRegionRefusesNoMessage`.

**The script's other failures.** It stops the publisher's node during the pause, and loses the messages that wait there for the paused node. That is a [listed case](../../../docs/reference/messaging.md#lost-messages), as in the previous release.
In 18 such stops on real processes, with a subscriber on every other node, 4 lost messages, and only those of the paused node's subscriber. A search for losses of the others found [one cause](planned_stop_abandons_silent_relay.md).
