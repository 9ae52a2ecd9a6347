# A superseded shard served after a reconciliation whose notice no node had stored

Status: fixed

- **Found by** an independent review (a model) of `5d579031`, which introduced it. No release has it.
- **Symptom.** An accepted loss included a shard's record and all its voters, and a write created the name again. When the voters returned, the old shard got a lease, and a read missed that acknowledged write.
- **Cause.** The leader counted a node as checked from the shards in its first reply, so the catalog could resume before any node had stored the reconciliation's notice.
  A returning node holds its replicas back only if a witness reports that notice as a fence.
- **Fix.** The comparison was reverted, so a node counts only once it has stored the notice and finished its own check. [A delayed node](delayed_node_prolongs_reconciliation.md) costs three round trips again.
- **Test.** `TestSupersededShardDoesNotServeAfterStalledNoticeWrites` read the old value before the fix.
