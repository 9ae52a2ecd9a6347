# The bypass of a cut link within a region flooded the links between regions

Status: fixed

**Found by** an independent check of the fixes for cut links (a model), on real processes.

**Symptom.** Two nodes of one region published to each other at twice `link_mbit_s`, and their link was cut. With one region down and links of 20 Mbit/s, no tested shard accepted a write for the 30 s of the run. No release had this bug.

**Cause.** [The bypass](cut_link_within_region_loses_messages.md) leads through another region, but its window was that of the destination's region: 8 MiB.

**Fix.** A message within a region uses the window of its forwarder's region. The forwarder's second hop and a relay's own bypass have no window; the first hop limits what reaches them (reasoned).

**Test.** `TestFloodAroundCutLinkWithinRegionDoesNotFillOtherLinks`.

**Cost.** During such a cut, messages beyond half of that link get `UNAVAILABLE`.
