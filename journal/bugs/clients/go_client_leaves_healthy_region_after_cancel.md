# The Go client left a healthy region after a canceled call

Status: fixed

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** While its first address was down, one canceled call sent all commands to another region for good. No release had this bug.

**Cause.** The probe of a region asked only its first node, and took a failed connection for the region's failure.

**Fix.** It marks that node as unreachable, and asks the next.

**Test.** `TestProbeStaysInARegionWhoseFirstNodeIsDown`.

**Cost.** None.
