# A voter that missed a rename stops its shard after an accepted loss

Status: open

**Found by** the design of `restore --replace` (a model), recorded in [replacing-a-shard.md](../../replacing-a-shard.md).

**Symptom.** One voter is down during a replacement, and then waits for a second one, whose loss is accepted. The whole shard is fenced, although two voters run and no disk was rolled back. No write is lost.

**Cause.** The first voter finds another shard in the catalog's record of its name. It cannot tell a missed rename from one that the accepted loss includes, after which the old shard would serve under its former name.

**Why it is open.** Letting it start once the third voter shows the new name was rejected without a run. If its own disk was rolled back, the given-up voter can lack the rename too, return, and elect a leader with it.
A safe fix must let it vote only for a log that has the rename, which is untried.

**Test.** `TestKnownBugVoterThatMissedRenameStopsShardAfterAcceptedLoss` is expected to fail, and checks the workaround.

**Workaround.** Run `sunkv recover --force`.
