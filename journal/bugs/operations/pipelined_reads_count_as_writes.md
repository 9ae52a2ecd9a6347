# Reads before a write in a pipeline counted as writes

Status: fixed

**Found by** an independent check of the dashboard (a model), on real processes.

**Symptom.** Pipelines of nine remote `GET` and one `SET` showed as ten writes and no remote read, and their slow reads had the cause `write_wait`. The planner used the same counts.

**Cause.** Such a read passes through the log to keep its order, and the router knew only that.

**Fix.** `Request.IsOrderedRead` marks it. It counts as a read, which is local only at the leader, and its cause follows from the leader's region.

**Cost.** The planner can now give such a region a read lease, which does not make those reads faster.

**Tests.** `TestReadBeforeAPipelinedWriteIsMarkedAsARead` and `TestOrderedReadCountsAsARemoteRead`.
