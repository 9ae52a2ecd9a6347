# A backup omitted a shard that a damaged catalog replica had lost

Status: fixed

- **Found by** an independent check of [record sums](../../record-sums.md) (a model), on real processes.
- **Symptom.** `sunkv backup` saved 39 of 40 shards, and exited with 0.
- **Cause.** It listed the shards with ordinary reads, which verify nothing.
- **Fix.** The listing reads an export of each catalog shard, which fails unless its records match their sum. The damaged replica stops serving, and the retry reads another.
  Adding the names that nodes hold would not suffice, because the damaged replica also reports such a name as dropped.
- **A first fix** made every responding member scan itself before an ordinary listing. It had two gaps: a shard that elected its leader just afterwards, and a silent member that returned in time to answer.
- **Tests.** `TestVerifiedListingOmitsNoShard` and `TestVerifiedListingFailsWithoutALeader`.
