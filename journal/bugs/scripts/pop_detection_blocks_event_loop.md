# One block of loaded scripts blocked the leader's event loop for 20 s

Status: fixed

**Found by** an independent check of the core (a model), on real processes. No release had this bug.

**Symptom.** A block of 0.4 MB called 200 loaded scripts of 1 MB each. Its leader answered no request of any shard for 21 to 24 s, and lost its leases.

**Cause.** The detection of pops inflated and searched every source of a payload, at 0.1 s per MiB and without a limit.

**Fix.** It searches at most 1 MiB of uncached sources per request on a client's connection, and 64 KiB at a replica. A request beyond that counts as a pop, which loses no element and changes no result.
The slowest write of another shard now took under 0.1 s.

**Cost** (reasoned). At its leader, a script of over 64 KiB can count as a pop, and then shares the window of pops' results.

**Test.** `TestPopDetectionSearchesBoundedSourceBytes` failed before the fix.
