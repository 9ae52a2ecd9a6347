# A planned stop loses the messages that wait for a slow link

Status: fixed

**Found by** an independent check of the known issues (a model), from the code.

**Symptom.** A node that was stopped while a backlog of accepted messages crossed a slow link lost the rest of it.

**Cause.** It waited only for the replies to its stop notices, for at most 1 s.

**Fix.** It also waits until every working node has acknowledged its messages, for the remainder of the stop's 20 s.

**Cost.** Such a stop takes longer. A node that has just failed delays it [until it is a suspect](planned_stop_abandons_silent_relay.md).

**Tests.** `TestPlannedStopSendsTheBacklogOfASlowLink`, `TestPlannedStopWaitsForNoFailedNode`, `TestWaitForPublishedMessagesFitsInto20Seconds`.
