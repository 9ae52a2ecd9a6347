# A cut link within a region loses published messages

Status: fixed

**Found by** an independent check of the core (a model).

**Symptom.** In three regions of two nodes, the link between the nodes of one region was cut. From 8 to 23 s later, 6 of 36 pairs of publisher and subscriber delivered none of 75 accepted messages.
Four of those publishers were in other regions. `50749f6` has the bug too.

**Cause.** A publisher's node and a relay always sent directly to the nodes of their own region. `listForwarders` bypassed only links between regions.

**Fix.** A node of the same region gets a forwarder in another region once it has been silent for 2 s while a witness still hears it. All 36 pairs now deliver on real processes.
The return to the direct path reorders messages, and receivers discard overtaken ones. Without the delay, a pause of 0.6 s therefore lost 19 of 300.

**Cost.** Such messages take a round trip to the nearest region. They have [the window of that link](local_bypass_floods_links_between_regions.md).
The first 2 s of a cut still lose messages, and its end can lose one round trip of them.

**Open after the first fix.** A cut is noticed only between nodes that exchange heartbeats. In a region of up to five nodes all do. In a larger one, two that are not ring neighbors and share no shard lose
every message for as long as the cut lasts. Heartbeats to every destination would reveal it, but remove the bound on a node's peers. That was not tried.

**Tests.** `TestCutLinkWithinRegionLosesNoMessage` in `internal/pubsub` fails without the fix, and `TestShortPauseWithinRegionLosesNoMessage` without the delay.
`TestCutLinkWithoutHeartbeatsLosesNoMessage` has six nodes per region, and failed until the final fix.

**Final fix.** A sender [detects the cut from its own traffic, and retransmits](../../message-retransmission.md). The test passes, and now also expects the messages from before the detection.
