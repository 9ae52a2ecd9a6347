# A pop with ONCE never got a reply that needed over 1.8 s of a link

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** The Go client popped 3 MB from another region over 10 Mbit/s. Each attempt got `UNKNOWN`, and the call failed after 24 s with all elements removed. A plain pop returned them after 3.2 s.

**Cause.** A block with `ONCE` is no pop, so it failed at the command deadline. Each repeat started the transfer of the stored reply again, with the same deadline.

**Fix.** The leader treats the result of such a block like that of a pop, and announces in a small message that it is queued. The client's node then waits for it while that leader answers, for up to a minute.
Without that message, the block still fails at its deadline, so a failover or a partition takes no longer. After a write has timed out once, the Go client waits for `RetryTimeout` more while the node answers probes.

In one run each, 3 MB arrived after 3.2 s. 8 MB arrived after 10.4 s, and after 13.6 s with only one node to repeat at.

**Failed attempt.** At first, only the leader's refusal of the node's own repeat announced the result. With 8 MB on the link, that refusal came after the deadline.

**Cost.** One small message per large result of a pop. A reply that needs over `AttemptTimeout` is transferred twice. A second attempt at a silent node takes up to a second longer.
The Go client's timeouts still limit the transfer, to 23.5 s by default. A leader of the previous release announces nothing.

**Tests.** `TestPopWithATokenOutlastsItsDeadlineOnlyWhileItsResultIsInTransit` and `TestRepeatOfAWriteAwaitsALateReplyOfAWorkingNode` fail without their fixes.
