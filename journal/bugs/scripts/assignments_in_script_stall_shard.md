# An endless loop of assignments stopped its shard for 4.5 s

Status: fixed

**Found by** an independent check of scripts (a model), on real processes.

**Symptom.** The script reached the step limit after 4.5 s instead of 0.3 s.

**Cause.** The engine merges up to 512 moves into one instruction, and fills up to 200 registers in one. Parsing the timeout of a blocking pop was free too.

**Fix.** Version 6 splits merged moves, and charges for wide declarations, wide functions and timeouts with an exponent. A function pays half a step per call for each register beyond 16.

**Test.** `TestMergedInstructionsTakeAStepForEachPart`, `TestSlowTimeoutsCountAsWork`.
