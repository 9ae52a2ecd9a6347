# Pops whose replies need over a minute of a slow link hang, or lose their elements

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** Eight workers each popped 2.3 MB over a link of 2 Mbit/s. Two had no reply after 150 s. With larger elements, one got `UNKNOWN`.

**Cause.** The router forgot an attempt a minute after its timeout, and discarded its reply. The replies to the repeats queued behind the others, and were as late.

**Fix.** That minute counts from the last large result that the node has received for an earlier attempt, since the reply follows those on the link. So does the wait of a pop whose result is no longer cached.

An independent check of that fix (a model) showed that one result that itself needs over a minute, such as 8 MiB at 1 Mbit/s, still never arrived. The router now also keeps a pop's eight oldest attempts since its target's last silence.

**Limit.** If the result has also left the cache of every node, the pop gets `UNKNOWN` after a minute in which no earlier result has arrived.

That check also found that [slower links aborted a result, and that repeats queued copies of it](slow_link_aborts_result_of_pop.md). Both are fixed.

**Tests.** `TestPopsWaitForResultsThatNeedMinutesOfTheirLink` and `TestPopWaitsForOneResultThatNeedsOverAMinuteOfItsLink`, which fail without their fixes.
