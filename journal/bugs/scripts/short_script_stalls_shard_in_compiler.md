# A script of 100 bytes stopped its shard for minutes in the compiler

Status: fixed

**Found by** an independent check of scripts (a model), on real processes.

**Symptom.** 40 calls of `loadstring` on a sum of 900 subnormal constants took about 6 minutes on every replica, and again after a restart.

**Cause.** The compiler parses every constant of a sum again at each level of it, and a subnormal takes 23 µs. Folded constants, the parser's stack and repeated compilations within a block were not counted either.

**Fix.** The compiler gets hexadecimal floats under a double negation, the only place where it keeps a folded result. One compilation fell from 9 s to 50 ms. In 30,000 random programs, the instructions, replies and steps of version 5 equaled those of its release.
Three nodes of the previous release that still refused writes 25 s after a restart served 4 s after their start with the new binary, with equal checksums.
Version 6 counts folded constants, slow numbers, functions and large trees before compiling, refuses deep nesting before parsing, and charges each compilation that a request may repeat. Clients' nodes apply the limits of a source at once.
Until the upgrade is finalized, `loadstring` of many distinct folded constants can still take seconds, because a logged entry must keep its result.

**Test.** `TestLongSumCompilesQuicklyWithUnchangedSteps`, `TestCostlyOrInvalidSourcesAreRefused`, `TestUnboundedScriptsReachALimit`, `TestBlockPaysForEachCompilationThatItCanRepeat`.
