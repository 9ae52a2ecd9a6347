# R19: a new shard that loses two disks blocks its name

Status: open

**Found by** the project's own black-box tests (a model), recorded in [independent-check.md](independent-check.md).

**Symptom.** If a creation is interrupted, and two of the shard's voters lose their disks within about 10 s, requests to its name fail for good. `status` has no warning
for a shard without a copy. No acknowledged write is lost.

**Cause.** The catalog has recorded the voters, but starts their missing replicas only in its next sweep. Afterwards nothing proves that the lost disks had acknowledged no write.

**Test.** `TestNameIsUsableAfterNewShardLosesTwoDisks` in `internal/node/services` is expected to fail. It checks the name, and not `status`.

**Fix.** None has been attempted.

**Workaround.** After a crash of all nodes, wait 20 s before replacing a disk. `sunkv shard drop --force` frees the name.
