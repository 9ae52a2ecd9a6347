# An oversized reply of ONCE broke the backups of its shard

Status: fixed

**Found by.** An independent check of the commands (a model).

**Symptom.** A block with `ONCE` and `HMGET`s of 2 million missing fields replied with 18 MB. Every backup omitted the shard until the token expired.

**Cause.** Nulls did not count against the reply limit, and neither did error replies, with which a block reached 17 MB too. `ONCE` stores a reply as one record, which exceeded a backup's frame.

**Fix.** `MGET`, `HMGET` and `HGETEX` check the limit after their nulls, and so does an error of over 200 bytes. Entries that an earlier release logged keep their replies, of up to 28 MiB.
For those, a backup's frame may now have 32 MiB, and a message between nodes 36 MiB.

**Tests.** `TestNullsAndErrorsCountAgainstReplyLimit`, `TestBackupKeepsTheLargestReplyOfFormat3`. Once on real processes: 50749f6 stored a reply of 29 MB, and a repeat returned it after the upgrade, a backup and a restore.

**Cost.** Data format 4 and peer protocol 4. Earlier releases refuse a backup that contains such a record.
