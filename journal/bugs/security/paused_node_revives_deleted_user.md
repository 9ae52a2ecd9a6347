# A paused or cut-off node brought back a deleted user

Status: fixed

**Found by** an independent check of the clients (a model).

**Symptom.** A client left a paused node, created a user elsewhere, and deleted it. The node then ran the `ACL SETUSER` that had waited in its socket.

**Cause.** Changes of users skipped the check for pauses that writes have. They were also repeated for 10 s on top of any later state, although clients leave a silent node sooner.

**Fix.** They are refused after a pause. Once the catalog has been silent for 1.8 s, a change is repeated only on the state of its last attempt.
A repetition that is refused after an unconfirmed attempt, as `<password` is, gets `UNKNOWN` and not an error that denies the change.

**Failed attempt.** The first fix missed a change that waited behind a slow one in its pipeline. That is now refused too, and so is one of a closed connection,
which can have waited in the socket behind any command. A half-closed connection still runs a series of changes that starts within 1.8 s of its opening.

**Cost.** A change gets `UNKNOWN` if the cluster state changes while it waits for a failover of the catalog.

**Test.** `TestChangeOfUsersOfAClosedConnectionRunsOnlyWithoutAWait`, `TestChangeOfUsersBehindASlowOneIsRefused`, `TestChangeOfUsersThatWaitedDuringAPauseIsRefused`, `TestChangeAtACutOffNodeDoesNotUndoALaterOne`, `TestChangeOfUsersOutlastsAFailoverOfTheCatalog` and `TestRefusedRepetitionOfAChangeHasAnUnknownOutcome`.
