# A loop over inherited fields stops its shard for 14 s

Status: fixed

**Found by** an independent check of clients and scripts (a model), on real processes.

**Symptom.** An endless loop that read a field through 14 levels of `__index` took 7 to 10 s of CPU time to reach the step limit.

**Cause.** The engine follows the whole chain within one instruction, which cost one step.

**Fix.** From version 6, each table that is an `__index` and has a metatable adds 2 steps to every later instruction. Their number bounds the length of each chain, and covers method calls and `string.gsub` too.

**Cost.** A script with derived classes reaches the step limit sooner. One level of `__index` costs nothing.

**Test.** `TestInheritedFieldsAreChargedForEachLevel`.
