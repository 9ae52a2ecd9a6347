# A cache resumes with damaged changes of version 5

Status: open

**Found by** a review of [the hashes of change indexes](changed_change_index_deletes_cached_key.md) and [of tombstones](changed_tombstone_blocks_copies.md) (a model), and reproduced in virtual time.

**Symptom.** A software bug or faulty memory has changed or lost a tombstone, or an entry of a change index, that was written before cluster version 6. A cache that resumes from that replica keeps an old value, or misses a key.

**Cause.** The format of version 5 has no hash of a tombstone, and no hash or link for the index of an entry. No node writes that format any longer, but an upgraded store keeps its entries until they expire or are overwritten.

**Failed attempt.** A leader refused every resumption from a state of version 5, so that the cache started empty. Both cases of the test then read the right value.
But every handoff then emptied the shard's caches, and a rolling upgrade hands off every shard. In virtual time, a region read 40 cached shards of 100 kB, 1,000 times a second, over links of 2 Mbit/s.
After their handoffs, 2,787 of 20,000 reads failed and 3,848 were slow, against 0 and 594 without the change. That needs no fault, so the change was not kept.

**Why nothing narrower exists** (reasoned). Intact and damaged changes of version 5 look alike. Only the record sum could tell them apart, and a cache has too few records to compute it. A backup has all, and [does so](../backup/changed_index_makes_backup_unrestorable.md).

**Test.** `TestKnownBugCacheResumesWithoutALostChangeOfVersion5` is expected to fail.
