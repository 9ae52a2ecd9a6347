# A catalog recovery selected a voter that could not take part

Status: fixed

**Found by.** An independent check of operator commands (a model), on real processes.

**Symptom.** With two of six machines down, the recovery of an empty catalog took over three minutes, and each rebuilt shard ran on two
voters.

**Cause.** The slot's owner had lost its witnesses, so it could open no contact. Each load then waited 20 s for it to lead.

**Fix.** Nodes report that condition, and are selected only if the others span fewer than three regions. No recovery waits for its first
voter to lead.

**Test.** `TestCatalogRecoverySelectsNoVoterWithoutWitnesses`.

**Cost.** One more field in a reply.
