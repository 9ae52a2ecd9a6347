# A restriction left data on an excluded node that was down

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** `shard restrict --wait` excluded two voters, of which one was down, and exited with 0. That node archived its records when it returned. This also made `TestRestrictAndDropRemoveValuesFromTheFilesOfIdleNodes` fail now and then.

**Cause.** The healthy voter could be replaced first. Its successor stayed unverified for seconds, so the second swap found one verified voter, and marked the stopped one as uncompared.

**Fix.** The leader sends the comparison of a promotion to the learner, which clears its mark if it equals a majority of verified, unquarantined voters. It repeats that for a minute while a transfer runs.
The swap does not wait for the message, and an earlier release ignores it. A silent voter is replaced first.
`--wait` waits while a silent node outside the regions is a voter. It exits with 1 if such a node may keep an archive.

**Rejected.** Deleting an archive that matches the shard. Its comparison skips the records that were written since.

**Cost.** The settings do not name a former member's node. So after any quarantine or uncompared voter in a shard's history, `--wait` fails for every silent node outside the regions.

**Test.** `TestRestrictionOfTwoVotersLeavesNoArchiveOnTheStoppedOne`, `TestSecondSwapBesideAStoppedVoterLeavesNoArchive` and `TestResidencyWaitCoversSilentNodes`.
