# Concurrent SCRIPT LOAD took a node to three times its memory limit

Status: fixed

**Found by** an independent review of the design (a model), and shown on real processes.

**Symptom.** 300 connections that loaded sources of 15 KB took a node to 3.6 GiB, and stopped its writes for up to 29 s.

**Cause.** Every connection compiled on its own goroutine, without a permit or a deadline.

**Fix.** A node compiles 8 small and 2 large sources at once, and refuses a command that waits until its deadline. That aborts a block. Large compilations also take a memory permit, for which replicas only wait.
The cache of programs follows the memory limit, and holds them without the compiler's spare capacity. The same load now reaches 244 MiB.

**Test.** `TestScriptThatFindsNoPermitAbortsItsBlock`, `TestOnlyLargeWorkNeedsAMemoryPermit`.
