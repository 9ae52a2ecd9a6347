# The benchmark cannot start 3fe0432 with several nodes per region

Status: documented limit

**Found by** the [comparison of releases](../../release-comparison.md) (a model).

**Symptom.** `sunkv bench --binary` with `3fe0432` fails in its setup if a region has two nodes. No cluster's data or service is affected.

**Cause.** The benchmark gives such a region a load balancer, and stores its address in `regional_addresses`. That release has no such setting.

**Why there is no fix.** The release cannot change. The benchmark would have to detect it and omit the setting, which is code only for a release that no current node can join, and the project keeps none.
The two sides would also run different deployments, so their figures would not compare. `44e360f7` has the setting, and each release can run its own benchmark.

**Test.** None, since no promise is broken. The [reference](../../../docs/reference/benchmarking.md) states the limit.
