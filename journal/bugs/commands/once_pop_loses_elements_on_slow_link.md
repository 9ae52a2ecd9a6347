# A pop with ONCE never got a reply that needed over 1.8 s of a link

Status: partly fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** The Go client popped 3 MB from another region over 10 Mbit/s. Each attempt got `UNKNOWN`, and the call failed after 24 s with all elements removed. A plain pop returned them after 3.2 s.

**Cause.** A block with `ONCE` is no pop, so it failed at the command deadline. Each repeat started the transfer of the stored reply again, with the same deadline.

**Fix.** The leader announces in a small message that a write's large result is queued, and queues no copy for a repeat by the node. For any block with `ONCE`, that node then waits while that leader answers, for up to a minute.
Without that message, the block still fails at its deadline, so a failover or a partition takes no longer. After a write has timed out once, the Go client repeats it on a new connection, and waits for three times `RetryTimeout` more while the node answers probes.

In one run each, 3 MB arrived after 3.2 s. 8 MB arrived after 10.5 s, and after 13.6 s with only one node to repeat at. 16 concurrent pops of 1.5 MB all arrived within 20 s.

**On an occupied link.** Another independent check (a model) showed two more losses at 10 Mbit/s. Beside four clients that kept taking 1.5 MB with plain pops, a Go client's pop of 300 kB failed after 21 s.
And 24 concurrent pops of 1.5 MB lost 150 of 600 elements. The leader queued every result of a plain pop, but discarded each late result of a block, and the client gave up after `RetryTimeout`.

Now each queued result of a plain pop admits as many bytes of late results with a token, if those arrive within a minute. Without plain pops, the leader still queues no late result.
The Go client restarts `RetryTimeout` whenever a node reports that the write was applied without its result, for up to 5 minutes.

| Go client's pops | Clients with plain pops of 1.5 MB | Mbit/s | Duration without a loss, in one run |
| --- | --- | --- | --- |
| 3 of 300 kB, in sequence | 4 | 2 | 27 to 39 s each |
| 32 of 1.5 MB | 0 | 10 | 39 s |
| 4 of 1.5 MB | 12 | 10 | 24 s |
| 1 of 4.2 MB | 0 | 1 | 68 s |

**What remains.** A block is applied even if its reply cannot arrive in time, and other clients must repeat it themselves. By reading, the Go client still loses the elements, unless the caller repeats with `WithToken`:

- If one reply needs the link for over a minute, which is the limit of the node's wait and about that of a repeat by default.
- If earlier replies keep its result discarded for 5 minutes, as when those of plain pops always need over a minute of the link.

A refusal before the block is applied was not built. The leader learns the size of a reply only by applying the block, and a burst arrives while the queue is still empty.

**Failed attempts.** The leader queued each such result however late it was, as for a pop. An independent check (a model) showed that the results of attempts that their clients had abandoned then filled the link:
those 16 pops lost 175 of 400 elements, and other shards' requests failed. That version also covered only blocks that remove data, and a second dropped idle connection used up the Go client's `RetryTimeout`.

With a repeat's timeout of 23.5 s, and late results limited to 20 s, the 4.2 MB were lost, and the pops at 2 Mbit/s had no reply after 170 s.

At first, only the leader's refusal of the node's own repeat announced the result. With 8 MB on the link, that refusal came after the deadline.

**Cost.** One small message per large result of a write. A reply that needs over `AttemptTimeout` is transferred twice. After a timeout, each attempt dials. A second attempt at a silent node takes up to a second longer.
A repeat whose connection falls silent while its node answers probes takes 63.5 s by default. On an occupied link, a failing write can take over 5 minutes.
Late results with a token can double the queue in which plain pops wait. A leader of the previous release announces nothing, and queues no late result.

**Tests.** `TestPopWithATokenOutlastsItsDeadlineOnlyWhileItsResultIsInTransit`, `TestRepeatOfAWriteAwaitsALateReplyOfAWorkingNode` and `TestRepeatOfAWriteAvoidsDroppedIdleConnections` fail without their fixes.
`TestEveryBlockWithATokenMayAwaitItsReply`. `TestBurstOfPopsWithATokenStaysWithinTheLink` limits the queue.
`TestLateResultsWithATokenShareTheLinkWithPops`, `TestRepeatOfAPopAwaitsItsReplyBeyondRetryTimeout` and `TestLostResultRestartsTheRetryTimeout` fail without their fixes.
`TestBurstOfPopsWithATokenStaysWithinTheLink` and `TestPopAwaitsAReplyThatExceedsTheTimeoutOfARepeat` have the expected failures.
