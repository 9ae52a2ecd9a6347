# The test of bulk lanes assumed that no lane times out

Status: fixed

**Found by** a run of CI under the race detector.

**Symptom.** `TestBulkMessagesOverflowIntoLanesAndStayInOrder` waited a minute for a message. It passed 256 further runs, and failed again with ten processes on two cores.

**Cause.** In those starved runs, lanes ended because their bytes were not acknowledged within a second, or their dial timed out. The transport then drops that lane's queue, as its contract allows. The failed run of CI has no log, so its cause is inferred.

**Fix.** The test starts again with new nodes if a lane has failed, and fails if that happens ten times. Its workload and assertions are unchanged, so a loss or a reordering without a failed lane still fails it.
It no longer notices a lane that only sometimes fails without a cause.

**Test.** That test.
