# A backup omitted a shard that a damaged catalog replica had lost

Status: fixed

- **Found by** an independent check of [record sums](../../record-sums.md) (a model), on real processes.
- **Symptom.** `sunkv backup` saved 39 of 40 shards, and exited with 0.
- **Cause.** It listed the shards with ordinary reads, which verify nothing.
- **Fix.** Before the listing, every responding member of the catalog scans itself, and a damaged one stops serving. Adding the names that nodes hold would not suffice, because the damaged replica also reports such a name as dropped.
  A catalog shard without a leader fails the attempt. Skipping it let the listing succeed unverified just after an election.
- **Tests.** `TestListingAfterVerifyCatalogOmitsNoShard` and `TestVerifyCatalogFailsWithoutALeader`.
