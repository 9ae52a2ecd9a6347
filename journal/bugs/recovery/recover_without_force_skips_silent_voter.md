# `sunkv recover` gave up a silent voter without `--force`

Status: fixed

**Found by.** An independent check of recovery (a model), on real processes.

**Symptom.** Two voters were restored from snapshots that preceded a voter swap, while the new voter was down. `sunkv recover --yes`
succeeded, and that voter deleted an acknowledged write when it returned.

**Cause.** Only silent nodes in the source's configuration counted. That configuration can be of any age, in a lagging replica as well as in
an orphan.

**Fix.** Every silent member counts.

**Test.** `TestRecoverIfLostWaitsForVoterThatSourceDoesNotList`.

**Cost.** An unrelated silent member also makes the command ask for `--force`.
