# The fills of a leased cache made most forwarded reads fail

Status: partly fixed

**Found by** an independent check of congestion (a model), on real processes.

**Symptom.** With 300 `EXISTS` a second for documents of 50 KB, on links of 20 Mbit/s, 73% of the reads failed.

**Cause.** Each reply of 4 bytes carried the whole record as its fill, and the read window then refused the reads instead of their fills.

**Fix.** Whatever a fill has beyond twice its result and 4 KiB is charged to a quarter of the node's share of the link. A reply omits the fill once that budget is 400 ms behind, or while the requester's heartbeats are 150 ms late.

**Remaining.** Without `link_mbit_s`, only late heartbeats limit such fills. That suffices in virtual time, where heartbeats share the link's only queue, and was not run on real processes. A `GET` still carries its value twice.

**Test.** `TestFillsLeaveTheLinkToForwardedReads`: 430 of 1,500 reads failed before. On real processes, 0 of 6,000 do.

**Cost.** Reasoned: a cache of large records with small results fills more slowly on a slow link.
