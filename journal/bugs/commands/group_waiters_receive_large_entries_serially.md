# Waiting consumers of a group get large entries one at a time

Status: fixed

**Found by** an independent check of pops (a model), on real processes.

**Symptom.** Twenty distant consumers got 20 entries of 150 KB one after another, the last after 11.8 s.

**Cause.** The read that counts a group's undelivered entries stops at 128 KiB, and its partial count released only that many waiters.

**Fix.** At its limit, the read returns the group's lag, or the stream's length if deletions make the lag unknown. The latter costs one empty write per excess waiter.

**Test.** `TestGroupWaitersReceiveLargeEntriesTogether`.
