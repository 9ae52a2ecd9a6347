# A script's messages were lost behind 15,000 costly patterns

Status: fixed

**Found by** an independent check of [held messages](block_loses_message_without_directory.md) (a model), on real processes.

**Symptom.** A script published 100 messages to a channel whose lookup needs several pages. Only 10 arrived. The others were dropped after 25 s.

**Cause.** A node repeats the queries of a connection's held messages together. A directory queued each later page behind the pages of all other queries, so each query exceeded a deadline with only some of its pages,
and began again. Only the first message, which is queried alone, succeeded in each round.

**Fix.** A directory runs a later page before the other queries of its shard, so a query that has started finishes. In one run each on real processes, the messages that arrived rose from 21 to 100 with one node per region,
and from 10 to 100 with two. The last arrived after 13.9 s and 12.9 s.

**Rejected.** One query at a time per connection: that does not help a burst from many connections, and 100,000 held messages would need as many round trips.

**Cost.** A shard's other queries wait for those that have started. Messages whose matching needs over 25 s of a directory's time in total were still lost, until [a later fix](held_messages_expire_during_lookup.md).

**Test.** `TestBurstOfAnAppliedRequestOutlastsPagedQueries` gets 10 of 100 messages without the fix.
