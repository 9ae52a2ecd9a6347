# An isolated node reported that it served

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** A node without peer traffic failed every command, but `/readyz/serving` answered 200 and `sunkv_ready` was 1.

**Cause.** Both checked only the stored membership.

**Fix.** Both also fail once all peers in other regions have been silent for 5 s, or the event loop does not answer for 5 s.

**Test.** `TestOnlyNodesWithoutOtherRegionsReportIsolation` covers the condition. The probe itself was checked on real processes.

**Cost.** The probe runs one callback on the event loop. A node that reaches only one other region still answers 200, since it may serve some shards.
