# Isolated node reports serving

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** A node loses all peer traffic, while its client and admin ports stay reachable.

**Symptom.** After 45 s, every command at it gets `TRYAGAIN`, while another region serves. `/readyz/serving` answers 200, so a load balancer keeps using it.
`sunkv_ready` is 1, so the expression of `SunkvNodeDown` is false.

**Cause (from the code).** `FindUnreadyCause` (internal/control/membership/service.go) checks only the stored membership. `reachesMostRegions` exists in
maintenance.go, and the probe does not use it.

**Proposed fix, not checked.** Answer 503 once the node has reached no other region for some seconds.

**Test.** `test/knownbugs/testdata/isolated_node_reports_serving.py`, which is expected to fail. No fix has been attempted.
