# Four cut links lost the messages on the fifth

Status: fixed

**Found by** an independent check of the [previous fix](cut_link_loses_messages_of_third_region.md) (a model).

**Symptom.** With four of frankfurt's five links cut, `PUBLISH` there replied 0 for 22 of 60 channels with a subscriber in mumbai, whose link worked. No message
passed between frankfurt and the other four regions.

**Cause.** A node that a majority of regions reported silent counted as failed, and its own reports were ignored.

**Fix.** For publish and subscribe, a reported node is reachable if this node or a reachable witness hears it. The reports of all reachable nodes then decide
between the direct path and a forwarder.

**Test.** The case `majority` of `TestCutLinksOfOtherRegionsLoseNoMessage` failed before the fix.

**Failed attempt.** Counting only witnesses that have made a report still lost 16 of 60, since most nodes make none while all their neighbors answer.

**Cost.** Reasoned: a node that has really failed is used until all its reachable witnesses report it, which is normally one heartbeat later than a majority
does.
