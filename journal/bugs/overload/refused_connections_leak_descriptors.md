# Each refused client connection leaked a descriptor

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** 700 connections beyond `--max-connections` left 480 descriptors open. The node later exited with "too many open files".

**Cause.** The error was written through a suspendable socket, which duplicates the descriptor. Only the original was closed.

**Fix.** The error is written to the accepted connection itself.

**Test.** `TestConnectionLimit` expects the end of the stream.
