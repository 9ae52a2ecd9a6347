# A voter that merged a large catch-up blocked the election

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** A voter returned after 6 GB of changes, and acknowledged one write while the third voter restarted. After the leader crashed, the first write took
14 to 17 s.

**Cause.** A voter did not campaign while it installed a state. Its log was the longer one, so the other voter could not win either.

**Fix.** It campaigns after 1 s without a leader, or as soon as a candidate lacks its entries. As the leader it accepts no write, and hands off once another
voter has its log (rule 31). A voter that needs records from before the installed state still waits for the merge, since no other copy is running.

**Test.** `TestInstallingVoterWithTheLongestLogHandsOff` in `test/protocol`.

**Failed and rejected attempts.** Acknowledging only after the merge would stall writes whenever the third voter is down.

**Cost.** Reasoned: such a failover takes a second election, about two round trips.
