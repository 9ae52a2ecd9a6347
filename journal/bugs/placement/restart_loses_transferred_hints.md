# A restart lost the hints that a new node had taken over

Status: fixed

**Found by.** An independent check of placement and hints (a model).

**Symptom.** A node was added, and restarted 8 s later. 20 of 40 acknowledged hints were gone.

**Cause.** The new owner acknowledged models that it stored only 20 s later, and the old owner deleted its own at once.

**Fix.** The reply waits for the sync. Three related gaps are closed too: a reply deleted a hint that was added during the transfer, a node at its record limit acknowledged models that it discarded, and the deletion at the old owner was not synced.

**Not changed.** A stop still loses up to 20 s of observed demand, which nobody has acknowledged.

**Test.** `TestTransferredHintSurvivesCrashes`, `TestHintAddedDuringTransferReachesTheNewOwner`. The record limit has no test.

**Cost.** Up to one sync per batch of 128 models on each of the two nodes (reasoned).
