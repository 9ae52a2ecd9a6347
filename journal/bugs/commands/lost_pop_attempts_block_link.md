# Lost attempts of pops fill the write window of a link

Status: fixed

**Found by** an independent check of pops (a model), on real processes.

**Symptom.** With `link_mbit_s`, 41 of 50 pops never got a reply after a partition, and their node's other writes to that leader failed on an idle link.

**Cause.** It was a regression of [resolving pops beyond their deadline](r33_blocking_pop_loses_elements_without_fault.md), and no release had it. An attempt counted against the window until its reply or the end of its request.

**Fix.** Each extension of a pop's deadline releases its attempts that have timed out, and forgets those older than a minute.

**Test.** `TestLostAttemptsOfPopsLeaveTheWriteWindow`.
