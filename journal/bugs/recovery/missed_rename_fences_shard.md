# A voter that missed a rename stopped its shard after an accepted loss

Status: fixed

**Found by** the design of `restore --replace` (a model), recorded in [replacing-a-shard.md](../../replacing-a-shard.md).

**Symptom.** One voter was down during a replacement, and then waited for a second one, whose loss was accepted. The whole shard was fenced, although two voters ran and no disk was rolled back. No write was lost.

**Cause.** The first voter found another shard in the catalog's record of its name. It could not tell a missed rename from one that the accepted loss includes, after which the old shard would serve under its former name.

**Fix.** If the catalog has the shard under another name, that voter asks the members and the slot's owners for their logs. If another voter's log has the rename, it starts, and takes part only in elections of a log that is as up to date.
If only a silent voter can have the rename, it waits for that one. If no voter has it, the rename is lost, and the shard is fenced as before. It then needs `sunkv recover --force`, like any shard whose committed entries are lost.

**Rejected.** Starting without the limit on votes: the given-up voter can lack the rename too, return, and elect a leader with this one.

**Test.** `TestVoterThatMissedRenameResumesAfterAcceptedLoss` was an expected failure before. `TestVoterThatMissedRenameWaitsForSilentVoter` fails without the wait.
`TestShardWhoseRenameIsLostServesNoReplacedData` and `TestVoterThatRequiresALaterLogElectsNoLeader` check the two safeguards.

**Cost** (reasoned). Such a voter starts two round trips later.
