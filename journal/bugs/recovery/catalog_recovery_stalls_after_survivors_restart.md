# A catalog recovery stalled after its survivors had restarted

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes. No release had this bug.

**Symptom.** Two of five nodes were lost, and the other three were killed and restarted. `catalog recover --force` fenced `}cluster`, timed out,
and advised a retry, which failed until `node accept-loss`.

**Cause.** The survivors were in a documented rollback wait, in which no replica starts. The recovery did not ask for that state.

**Fix.** Before any change, the recovery asks the voters that it has selected. If their waits leave no quorum, it refuses, and names the silent nodes
and the `accept-loss` command. It prefers voters with a verified boot, and a later failure also names a wait. The rollback check is unchanged.

**Test.** `TestCatalogRecoveryFencesNothingDuringRollbackWait` failed without the validation. In three runs of the original case, the recovery
refused, and succeeded after the advised command.

**Cost.** One more query for each distinct set of voters. This case still needs `node accept-loss` first, which 50749f6 did not.
