# A change of an effect without a version gate passed all tests

Status: fixed

**Found by** a review of the design (a model).

**Symptom.** A change of the size of list nodes passed the whole command package, although replicas with different binaries would then differ.

**Cause.** The recorded log of version 5 had no list, group, script or catalog entry, and no work counts. `TestRollingUpgrade` builds both of its binaries from the current source.

**Fix.** The state machines of 44e360f7 recorded about 11,000 commands and scripts and 3,000 catalog requests, with replies, records and work. The tests fail for an opcode, a payload kind or a request field without an entry. A further test rolls the real 44e360f7 forward, back and forward.

**Test.** `TestEveryOpcodeKeepsItsEffects`, `TestEveryRequestKeepsItsEffects`, `TestRollingUpgradeFromPreviousRelease`. The first two failed for each of five changed constants: two sizes of list nodes, the size of rank nodes, the charge per script step and the step of term epochs. The last failed with another size of list nodes, because the replicas differed.

**Cost.** 90 s of the test suite.

**Limits.** The logs do not cover the entries of `internal/shard`, such as settings and loads. Only the rolling upgrade does. It is skipped in a source tree without the Git history.
