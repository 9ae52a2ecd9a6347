# An old drop deleted a later shard's hints

Status: fixed

**Found by.** An independent check of operator commands (a model), on real processes.

**Symptom.** Shards were dropped, created again and given hints. Each added node then deleted the hints whose slots it took over.

**Cause.** A new or returning node applies all notices that it has not read, and a drop's notice deleted the forecast by name.

**Fix.** The drop's log entry and notice carry its cluster time. A forecast stores the time of its creation or last import, which moves with
it, and only an older one is deleted. A notice from before data format 4 deletes none.

**Test.** `TestLateDropNoticeDeletesOnlyEarlierHints`.

**Cost.** One more small key per stored forecast. If a node imports hints for a name before it has read that name's drop, it keeps the
dropped shard's hints too.
