# Before finalizing, a block ran a script that EVAL refused

Status: fixed

**Found by** an independent check of the [compiler's limits](short_script_stalls_shard_in_compiler.md) (a model), on real processes.

**Symptom.** At cluster version 5, a block with 100,000 folded constants stopped its shard for 56 s.

**Cause.** The node logged the refused source, so that the state machine would repeat the error. The compiler of version 5 accepted it.

**Fix.** The node logs a short script that returns the error. Replicas no longer compile any refused source.

**Test.** `TestBlockRepliesWithTheCompileErrorInEveryVersion`.
