# The member limit blocked the repair of the catalog

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** In 12 regions, all record shards stayed degraded after a disk replacement, and `/readyz` stayed at 503.

**Cause.** Each had a member in every region. The step that added the replacement exceeded the limit of 12 members, and was refused each time.

**Fix.** A plan keeps only the learners that fit beside the voters, their replacements, and learners that wait for a successor. The others are removed in the
same step, and return once there is room. That applies to user shards too.

**Test.** `TestCatalogIsRepairedInMoreRegionsThanItHasMembers`.

**Cost.** Beyond 12 regions, or during a repair in 12, some regions ask another region whether a shard is missing.
