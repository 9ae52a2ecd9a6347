# A check repairs nothing across a cut link

Status: fixed

**Found by** an independent check of the fix of [a similar bug](../operations/operator_commands_fail_on_one_cut_link.md) (a model).

**Symptom.** `shard check` found a damaged leader beyond a cut link, blamed disk space, and left it serving.

**Cause.** Only the comparison was relayed.

**Fix.** The requests for a quarantine and a rebuild are relayed too.

**Test.** `TestCheckRepairsAcrossACutLink` fails without the fix.

**Cost.** None.
