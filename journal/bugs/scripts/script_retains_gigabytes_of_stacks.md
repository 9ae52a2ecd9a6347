# One script kept 2 GB of stacks alive on every replica

Status: fixed

**Found by** an independent check of scripts (a model), on real processes.

**Symptom.** A script of 1 KB kept a closure from each of 1,800 failed protected calls. All replicas ran out of memory, and again at each restart.

**Cause.** The engine's closed upvalue keeps a pointer to the stack of its thread, which had grown to 1 MiB before it was discarded.

**Fix.** The run already tracks upvalues, and now resets each closed one to its value alone. That changes no result or step count, so it also applies to logged entries.
Three nodes of the previous release that this script had stopped served again after 4.6 s with the new binary, with equal checksums and at most 223 MiB. Version 6 also charges for functions with many registers.

**Second fix.** An independent check of the core (a model) kept the same stacks through iterators of `string.gmatch` and through coroutines: four scripts took all voters to 1.7 GB. A discarded thread is now cleared, whatever refers to it.
A table constructor also reserves no capacity for trailing nils, which were not charged. Neither changes a result.

**Test.** `TestClosuresRetainNoDiscardedStack` and `TestTrailingNilsTakeNoCapacity` failed before.
