# Unresolved pops hold client buffers and admission for a whole outage

Status: fixed

**Found by** an independent check of pops (a model), on real processes.

**Symptom.** During an outage of one shard, 40 pipelines of a pop and 100 large reads filled a node's buffers, and other clients' reads of a healthy shard failed.

**Cause.** It was a regression of [resolving pops beyond their deadline](r33_blocking_pop_loses_elements_without_fault.md), and no release had it. Replies leave in order, so those behind a pop stayed. The pops also kept their share of the admission of writes.

**Fix.** While half of the buffers are used, a connection with an unanswered pop and 64 KiB pending takes no further command, and its queued reads are refused. A shard that completes no write for 5 s no longer counts against the admission.

**Test.** `TestRepliesBehindUnresolvedPopsLeaveMemoryForOtherClients`, `TestStalledShardsLeaveTheirAdmissionToOthers`.
