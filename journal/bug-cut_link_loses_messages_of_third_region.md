# Cut link loses messages of third region

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** tokyo/frankfurt is cut, with 6 nodes in tokyo and 3 each in frankfurt and oregon. With equal regions of 3 nodes, it takes two cut links to
frankfurt (`--two-links`).

**Symptom.** 10 s into the cut, `SUBSCRIBE` in oregon is confirmed. `PUBLISH` in frankfurt replies 0 for 30 of 90 channels, and those messages never arrive.
Control (no cut): 0 of 90.

**Cause (from the code).** `findSuspects` (internal/control/membership/gossip/health.go) makes a node Suspect on `reporterCount >= 2` at every node that is not
its heartbeat peer, even if both reporters are behind the same cut. `listForwarders` (internal/pubsub/routing.go) returns nil because oregon's own path is not
broken, so `isWorking` is false. The registrar omits those directories, and confirms the subscription.

**Proposed fix, not checked.** In `isWorking`, accept a node that is Suspect only through other regions' broken paths, and send to it directly.

**Test.** `test/knownbugs/testdata/cut_link_loses_messages_of_third_region.py`, which is expected to fail. No fix has been attempted.
