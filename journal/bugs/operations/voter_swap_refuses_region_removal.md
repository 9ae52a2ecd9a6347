# A voter swap made the removal of a region fail for lack of space

Status: fixed

**Found by** an independent check of the operator's procedures (a model).

**Symptom.** `region remove` was refused for 710 bytes, with 40 GB free.

**Cause.** The check counted all four voters of a joint configuration, so no region seemed able to take that shard.

**Fix.** A joint configuration counts as the one that follows it.

**Test.** `TestVoterSwapsRefuseNoRemovalOfARegion`.

**Cost.** None.
