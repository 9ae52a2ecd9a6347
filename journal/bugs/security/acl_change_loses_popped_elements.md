# A change of a user's rules lost the elements that its connections were popping

Status: fixed

**Found by** an independent check of the operator's tools (a model), on real processes.

**Symptom.** Eight workers ran `BLPOP` from another region. After `ACL SETUSER worker -scan`, 6 to 8 of 240 jobs had reached nobody.

**Cause.** The node closed the connections at once, also while their pops were being applied. `ACL DELUSER`, and the expiry of a partitioned node's users, took the same path.

**Fix.** A connection that has ever sent a pop or a block with `ONCE` first gets its pending replies. From the revocation on, it runs no command, starts no pop, and gets nothing from a subscription, `XTAIL` or a blocking read.

**Cost.** Such a connection receives the replies to all commands that were authorized before the revocation, which can take as long as a partition. If it is blocked, it closes up to 2 s later.

**Test.** `TestRevokedConnectionGetsOnlyTheReplyToItsSentPop` fails without the fix. `TestRevokedWaiterGetsNeitherAnElementNorAnError` fails with its first version, in which a blocked pop got `UNAVAILABLE` before the close.
