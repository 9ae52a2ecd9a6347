# A recovery in other regions left the archives of replacements in the former ones

Status: fixed

**Found by** an independent check of recoveries (a model), from the code.

**Symptom.** After `shard recover --regions`, the archive of an earlier `restore --replace` kept its allowed regions, and its replicas stayed outside the shard's new ones.

**Cause.** Only `shard restrict` passed new regions on to the detached shards of a name.

**Fix.** The recovery does so too, once the new shard serves. If an archive has no quorum, the command fails, says that the shard itself is recovered, and names the remaining steps.

**Test.** `TestRecoveryInOtherRegionsMovesArchivesOfReplacements` and `TestRecoveryInOtherRegionsReportsArchiveWithoutQuorum` failed before the fix.

**Cost.** An archive without a quorum delays the command's reply by one timeout, but not the shard. A command that is interrupted just after the recovery leaves the archives to `shard restrict`.
