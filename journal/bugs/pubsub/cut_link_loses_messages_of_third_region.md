# A cut link lost the messages of a third region

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** With tokyo/frankfurt cut and 6 nodes in tokyo, or with two cut links to frankfurt, `SUBSCRIBE` in oregon was confirmed. `PUBLISH` in frankfurt then
replied 0 for 30 of 90 channels, and those messages never arrived.

**Cause.** Two reports make a node Suspect at every node that is not its heartbeat peer, even if both reporters are behind a cut. Oregon's own path was not
broken, so it used no forwarder, and omitted those directories.

**Fix.** Publish and subscribe treat a Suspect node as working if only other regions report it. A [later fix](four_cut_links_lose_messages_on_intact_link.md) extends that to a majority of regions.

**Test.** `TestCutLinksOfOtherRegionsLoseNoMessage` failed before the fix.

**Cost.** Reasoned: until a majority of regions reports a node that has really failed, a query that includes its directory waits 100 ms.
