# PUBLISH reaches nobody just after a region gets slot owners again

Status: fixed

**Found by** an independent check of messages (a model), on real processes.

**Symptom.** After `region remove --cancel`, about 400 acknowledged messages of that region reached no subscriber.

**Cause.** A region without slot owners had no directories, so all nodes withdrew their registrations. The next owners had neither restarted nor a predecessor, so their empty directories counted as complete.

**Fix.** From cluster version 6, the first eight working nodes of a region without owners are the directories of all slots. In a larger region, a new owner can still be empty for a round trip.
The cost is up to four times the registrations and queries, while a region has no owners.

**Test.** `TestRegionWithoutSlotOwnersLosesNoMessage`.
