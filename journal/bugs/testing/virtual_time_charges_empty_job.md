# Virtual time charged a sync for the watchdog's empty job

Status: fixed

**Found by** an independent check of intermittent tests (a model), which ran the tests in virtual time with other random streams.

**Symptom.** `TestVotersWithSlowDisksElectALeader` failed on 18 of 39 other streams.

**Cause.** `SetQueueLatency` delayed every job of the log's queue, including the watchdog's, which touches no disk. It could add 200 ms to a step of the election.

**Fix.** `Loop.Submit` accepts a job without work, which waits for its turn and for a stall, but has no latency. The test is unchanged.

**Test.** It passes on 21 streams.
