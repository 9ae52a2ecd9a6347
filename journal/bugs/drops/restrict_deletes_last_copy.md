# A restriction deleted the last copy of a write

Status: fixed

**Found by** a review of the documentation (a model).

**Symptom.** A node with a retained copy was down while `shard restrict` excluded its region. The two voters with the latest write then lost their disks. The
node returned and deleted its copy, and the recovery lost the write. A restriction also deleted the archive of the only intact replica, and a replica that it
removed left no archive.

**Cause.** Five paths deleted data outside the allowed regions without asking whether a quorum had it: the notice, the leader's request, a refused `Stage`,
`PrepareRetain` and `PrepareArchive`. The last two also cover orphans.

**Fix.** All of them only mark the copy as excluded. Staging deletes it once the leader confirms that a quorum has its entries. Archives are always written, and
only `shard delete-archive`, a drop or a recovery deletes one. `status` reports both cases as `restriction_blocked`, and `restrict --wait` exits with 1 if an
archive remains.

**Test.** `TestRestrictionKeepsLastCopy`, `TestRestrictionKeepsRemovedReplicaUntilQuorumReturns` and `TestRestrictionKeepsArchive` failed before the fix.

**Cost.** Data stays in an excluded region for about 2 s longer (reasoned), for as long as its shard has no quorum, and in an archive until an operator deletes
it. A copy's cursor has a new field.
