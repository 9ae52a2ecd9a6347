# A while loop jumped to earlier statements

Status: fixed

**Found by** an independent check of scripts (a model), on real processes.

**Symptom.** With the condition `(false and 5 or i) < 3`, an `INCRBY` before the loop ran four times.

**Cause.** The compiler computes a wrong target for a backward jump to a jump. The rewrite avoided that only for the conditions that it recognized.

**Fix.** Version 6 moves every condition into the body, at about two more steps per iteration. It refuses a loop that may be too long for a jump, and a function with over 255 upvalues. The generator of the differential tests now produces such conditions.

**Test.** `TestWhileLoopsJumpToTheirCondition`, `TestRandomProgramsMatchValkey`.
