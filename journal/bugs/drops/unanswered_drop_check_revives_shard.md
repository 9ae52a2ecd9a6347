# An unanswered drop check revived a dropped shard

Status: fixed

**Found by** a search (a model) for the mistake of the [fork check](../rollback/inconclusive_fork_check_starts_second_group.md), and reproduced in virtual time.

**Symptom.** An accepted loss discarded a drop and the record of the name's next shard. While the nodes of that shard answered no query, the dropped one elected a leader.

**Cause.** The [query for a later shard](dropped_shard_serves_without_notice.md) counted silent owners as having none.

**Fix.** If owners of two regions have not answered, the check reads the record only once its catalog shard is reconciled.

**Test.** `TestUnansweredDropCheckRevivesNoShard` failed before.

**Cost.** If the accepted loss also involves the catalog shard, and nodes of two further regions are silent, the affected shards wait until those return or are given up.
`status` names them in `catalog_check_waiting`.
