# Hocuspocus loses one of two edits that are saved in two regions within half a second

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** 31 of 40 documents had only one edit, after servers in tokyo and frankfurt had each saved one. Valkey: 0 of 40.

**Cause.** The Redis extension assumes that edits spread faster than its lock. A server that finds the lock taken skips its store, and one that gets it next overwrites the other's edit. sunkv lost no message, and its lock was correct.

**Fix.** The guide's only configuration is now [`sunkv-hocuspocus.mjs`](../../../examples/frameworks/sunkv-hocuspocus.mjs), which takes no lock and merges each document with its stored state. The unmodified extension still loses edits: no server can deliver an edit to another region before the library unloads the document.

**Cost.** The application's database must update a document atomically, and each store reads it.

**Test.** `TestGuideRecipesLoseNothingDuringFaults`, with `hocuspocus-faults.mjs`.
