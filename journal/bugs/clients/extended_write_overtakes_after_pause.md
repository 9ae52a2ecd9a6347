# A write with an extended deadline overtakes later ones after a pause

Status: fixed

**Found by** `TestClientsKeepOrderAndConditionsWhileNodesFail`, in one run of CI.

**Symptom.** Behind HAProxy, a node resumed from a pause of 3.5 s, and an ioredis client's `SET ... GET` number 525 replaced its number 655. A flood of writes before a pause repeated that on real processes.

**Cause.** It was a regression of [the deadline of 4.5 s](bullmq_fails_successful_jobs_in_partition.md). The router checked a write's connection only if the write had waited 5 ms
since its admission. One that lay in the inbox during the pause was admitted afterwards, and sent unchecked.

**Fix.** The router checks before every attempt, and the attempt's time in transit counts from that check. A pause of the command deadline also counts as a disconnect, since a paused machine can miss the close.
That [lost pops in flight](../commands/pause_loses_pop_in_flight.md) at first.

**Tests.** `TestWriteThatWaitedInTheInboxDuringAPauseChecksItsCaller`, `TestWriteWithAnExtendedDeadlineIsNotSentAfterAPause`.
