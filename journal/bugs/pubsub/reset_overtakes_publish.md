# RESET overtook a PUBLISH

Status: fixed

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** In the pipeline `SUBSCRIBE c; PUBLISH c m; RESET`, the count was 0, and the message did not arrive.

**Cause.** Unlike `UNSUBSCRIBE`, `RESET` did not wait for earlier messages.

**Fix.** Both [end their subscriptions after those](room_changes_delay_connection_without_bound.md), in one function.

**Test.** `TestResetFollowsAnEarlierPublish`.

**Cost.** None.
