# Pops whose replies need over a minute of a slow link hang, or lose their elements

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** Eight workers each popped 2.3 MB over a link of 2 Mbit/s. Two had no reply after 150 s. With larger elements, one got `UNKNOWN`.

**Cause.** The router forgot an attempt a minute after its timeout, and discarded its reply. The replies to the repeats queued behind the others, and were as late.

**Fix.** That minute counts from the last large result that the node has received for an earlier attempt, since the reply follows those on the link. So does the wait of a pop whose result is no longer cached.

**Limit.** The wait still ends if no such result arrives for a minute, which takes a link that gives a result of 4 MB less than about 0.5 Mbit/s.

**Test.** `TestPopsWaitForResultsThatNeedMinutesOfTheirLink`, which fails without the fix.
