# SRANDMEMBER returned the same member to every call of a writing script

Status: fixed

**Found by** an independent check of scripts (a model), on real processes.

**Symptom.** 100 draws from 50 members were all one member, and `SPOP` returned consecutive ones.

**Cause.** The seed told the commands of an entry apart by the offset of their reply, which is constant within a script.

**Fix.** Version 6 counts the entry's draws instead.

**Test.** `TestEachCommandOfAScriptDrawsItsOwnMembers`.
