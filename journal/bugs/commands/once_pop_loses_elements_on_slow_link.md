# A pop with ONCE never got a reply that needed over 1.8 s of a link

Status: partly fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** The Go client popped 3 MB from another region over 10 Mbit/s. Each attempt got `UNKNOWN`, and the call failed after 24 s with all elements removed. A plain pop returned them after 3.2 s.

**Cause.** A block with `ONCE` is no pop, so it failed at the command deadline. Each repeat started the transfer of the stored reply again, with the same deadline.

**Fix.** The leader announces in a small message that a write's large result is queued, and queues no copy for a repeat by the node. For any block with `ONCE`, that node then waits while that leader answers, for up to a minute.
Without that message, the block still fails at its deadline, so a failover or a partition takes no longer. After a write has timed out once, the Go client repeats it on a new connection, and waits for `RetryTimeout` more while the node answers probes.

In one run each, 3 MB arrived after 3.2 s. 8 MB arrived after 10.5 s, and after 13.6 s with only one node to repeat at. 16 concurrent pops of 1.5 MB all arrived within 20 s.

**What remains.** Such blocks are applied even if earlier replies occupy the link, and then need repeats. By reading, a Go client whose concurrent replies need more of a link than its `RetryTimeout` gives up, and loses their elements.

**Failed attempts.** The leader queued each such result however late it was, as for a pop. An independent check (a model) showed that the results of attempts that their clients had abandoned then filled the link:
those 16 pops lost 175 of 400 elements, and other shards' requests failed. That version also covered only blocks that remove data, and a second dropped idle connection used up the Go client's `RetryTimeout`.

At first, only the leader's refusal of the node's own repeat announced the result. With 8 MB on the link, that refusal came after the deadline.

**Cost.** One small message per large result of a write. A reply that needs over `AttemptTimeout` is transferred twice. After a timeout, each attempt dials. A second attempt at a silent node takes up to a second longer.
The Go client's timeouts still limit the transfer, to 23.5 s by default, and a failing write can take twice that. A leader of the previous release announces nothing.

**Tests.** `TestPopWithATokenOutlastsItsDeadlineOnlyWhileItsResultIsInTransit`, `TestRepeatOfAWriteAwaitsALateReplyOfAWorkingNode` and `TestRepeatOfAWriteAvoidsDroppedIdleConnections` fail without their fixes.
`TestEveryBlockWithATokenMayAwaitItsReply`. `TestBurstOfPopsWithATokenStaysWithinTheLink` limits the queue, and has the expected failure.
