# Wrong clocks on a few nodes moved cluster time

Status: fixed

- **Found by** an independent check of clocks and expiry (a model).
- **Symptom.** In six regions of three nodes, four wall clocks stepped 2 hours ahead. Within 3 s, 7 of 24 keys with `EX 3600` were deleted.
- **Cause.** A region's reading was that of most of its nodes that were heard. A node may hear only its counterpart in another region, which then spoke for all of it.
- **Fix.** Each node reports the range that a majority of all working nodes of its own region supports, heard or not. Without that many readings it reports nothing. In a large
  region, neighbors relay the readings that contradict cluster time by over 50 ms, so the majority is a true one at any size.
- **Rejected.** The median of a node's neighbors, or three samples per region: the number of wrong machines that suffices would still not grow with the cluster.
- **Test.** `TestOnlyAMajorityOfItsNodesSetsARegionsClock` in `internal/replication/liveness`, with 3 and 15 nodes per region, at a cold start and while running.
- **Cost** (reasoned). A region counts only while most of its working nodes run, so a cold start can wait longer for cluster time. A correction takes one more heartbeat per relay.
  A heartbeat response grows by about 15 bytes, and by about 25 per relayed clock (peer protocol 4).
