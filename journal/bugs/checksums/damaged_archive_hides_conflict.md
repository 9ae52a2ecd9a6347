# Unrelated damage hid the conflict between an archive and its shard

Status: fixed

**Found by** an independent review (a model) of [an earlier fix](damaged_archive_stops_intact_shard.md), and reproduced in virtual time.

**Symptom.** The voters had copied a wrong value, and the archive of the replaced voter had the right one. With one changed record elsewhere in that archive, the shard kept serving the wrong value.
With a damaged leader that no voter could rebuild, `shard check` asked for `--keep` without naming the archive.

**Cause.** Any damage on either side counted as the explanation of every difference.

**Fix.** The record sum of an archive, less the hashes of its other records, is the original hash of a changed record. If that matches the record's stored hash, all others are intact, and the comparison is repeated without it.
Beside a damaged leader, it is repeated with an intact voter.

**Limit.** An archive with a lost record or several changed ones is still ignored, because its sum does not show which differences they explain. That is part of [an open bug](wrong_apply_is_copied.md).

**Cost** (reasoned). An archive that was damaged from the start is now compared and scanned too, once per start of its node.

**Test.** The six cases of `TestDamagedRecordOfAnArchiveExplainsOnlyItself` with a wrong value failed before the fix, as did `TestCheckNamesTheConflictingArchiveBesideADamagedLeader`.
