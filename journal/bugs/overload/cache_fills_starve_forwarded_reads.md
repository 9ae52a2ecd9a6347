# The fills of a leased cache made most forwarded reads fail

Status: fixed

**Found by** an independent check of congestion (a model), on real processes.

**Symptom.** With 300 `EXISTS` a second for documents of 50 KB, on links of 20 Mbit/s, 73% of the reads failed.

**Cause.** Each reply of 4 bytes carried the whole record as its fill, and the read window then refused the reads instead of their fills.

**Fix.** Whatever a fill has beyond twice its result and 4 KiB is charged to a budget, and no longer to the read window. That budget is at most a quarter of the node's share of the link. Without `link_mbit_s`, it starts at 1 Mbit/s and grows until heartbeats are 60 ms late.

**Failed attempt.** Without `link_mbit_s`, fills first stopped only while heartbeats were 150 ms late. That passed in virtual time, but its queue reached 4.8 s, and 47% of the reads failed on real processes.

**Test.** `TestFillsLeaveTheLinkToForwardedReads`: 430 of 1,500 reads failed before. On real processes, none of 5,900 does, with or without `link_mbit_s`.

**Cost.** Reasoned: a cache of large records with small results fills more slowly on a slow link, and in its first seconds without `link_mbit_s`. A `GET` still carries its value twice.
