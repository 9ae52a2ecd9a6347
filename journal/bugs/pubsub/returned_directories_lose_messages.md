# Directories that return from a partition are empty, and count as complete

Status: fixed

**Found by** an independent check of clients and scripts (a model), on real processes.

**Symptom.** Both directories of a shard in the publisher's region were cut off for 13 s. For about 0.6 s after their return, `PUBLISH` succeeded and lost its message.

**Cause.** An isolated directory expires the sessions of all other nodes, but stayed complete. Queries left its replacement before the subscribers' nodes had registered again.

**Fix.** From version 6, an isolation makes a directory [unproven](restart_beside_paused_subscriber_loses_messages.md) again. Its polls name the session that it has, so that a node notices an expired one.

That alone still lost 6 of 3,876 messages in one run. Two further causes were found by reading: a session could expire just after its poll, and a subscriber's node could leave the
replacement before the publisher's node did. A poll now first renews a session without a recent reply, and a former directory keeps its slots for 3 s.
The first rule began as a test for an unanswered renewal. Its test showed that the bypass of a gateway resets that time, which still lost 65 of 500 messages.

**Incomplete fix.** An independent check of the fixes for commands (a model) still lost 27 and 34 messages on real processes, after a partition of 17 s. The node did not pass the end of its isolation to the directory,
so that rule never ran, and the longer retention had mostly hidden it from the first script. With that and the two changes above, the second script passed in three runs.

**Cost.** After both directories have been isolated, they poll all nodes at the next query, and `PUBLISH` takes a round trip to another region until those have answered.

**Tests.** `TestDirectoriesThatReturnFromAPartitionLoseNoMessage`. `TestPollDoesNotConfirmASessionThatIsAboutToExpire` and `TestFormerDirectoryKeepsItsSlotsForAPublisherWithALateView` each fail without their rule.
