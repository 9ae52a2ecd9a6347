# Recovery missed nodes that had asked another member to join

Status: fixed

**Found by.** An independent check of recovery (a model), on real processes. It suspected the missed orphan from the code, and a test in
virtual time confirmed it.

**Symptom.** At most nodes, `sunkv recover` saw no replacement nodes and demanded `--force`. A node with an orphan, a new id and a new
address was no source either, even if it had the last copy.

**Cause.** A node knew only the nodes that had asked it to join, and those at a silent member's address.

**Fix.** Every member reports its own candidates in its answer to a query.

**Test.** `TestRecoveryFindsNodesThatAskAnotherMemberToJoin` and `TestSalvageFindsOrphanAtNewAddress`.

**Cost.** A catalog plan queries all nodes once more, which takes 2 s if one is silent (reasoned).
