# The refusal of `shard recover --archive` gave wrong advice

Status: fixed

**Found by** a review of the fixes (a model), and reproduced in virtual time.

**Symptom.** While a damaged majority served, `shard recover --archive` answered that the shard needed no recovery, and that repair would rebuild it.

**Cause.** The refusal for a shard with a quorum ignored `--archive`.

**Fix.** The command still refuses. It now names the steps that work: `backup --archive`, a drop and a restore. The manual has them too.

**Rejected.** Letting the recovery run would delete every write that a working quorum has acknowledged since the archive. With `--yes`, it would also do so to a shard whose
voters had just returned. Recovery is defined only for a shard without a quorum.

**Test.** `TestRecoveryFromArchiveNamesAlternativeWhileQuorumServes` failed before the fix, and runs those steps.

**Cost.** None.
