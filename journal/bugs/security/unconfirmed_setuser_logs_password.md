# The audit log had the password of an invalid ACL SETUSER

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** While the catalog had no quorum, a password without its `>` was logged as a rule.

**Cause.** Invalid rules were omitted only after a refusal, which needs a commit.

**Fix.** With an unknown outcome, the record has the rules only if all are valid.

**Test.** `TestAuditOfAnUnconfirmedChangeHasOnlyValidRules`.
