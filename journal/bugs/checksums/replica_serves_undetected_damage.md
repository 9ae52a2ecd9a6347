# A replica serves a lost or outdated record until something scans it

Status: partly fixed

- **Symptom.** A read at a damaged replica returns the damaged value. That needs a software bug or faulty memory, because Pebble's checksums cover the disk.
- **Cause.** The [record sum](../../record-sums.md) is compared only by a scan, a copy or a backup, which can be a week away. A delta verifies only the changed records, so a retained copy can return with damage in another.
  Such a replica queues its scan a minute later. A node runs those one at a time, at 8 MiB/s.
- **Fix.** A [hash in each record](../../record-hashes.md) stops a changed key or value at its first read. `TestReadOfADamagedRecordIsForwardedAndStartsTheRepair` covers that.
- **Still open.** A lost record has no hash to fail, and an outdated one has a valid hash. A record of an earlier release has none until it is written or copied, and neither has one whose header was changed to that layout.
  A leased cache holds its records in memory without hashes. `TestReturnedCopyVerifiesItselfSoon` and `TestRecordWithAChangedHeaderIsRepairedByACheck` have the expected failures.
  One flipped bit of the header suffices: the continuation bit of its varint, or any bit of the zero byte. On real processes, such reads returned null, `WRONGTYPE`, wrong elements or an incomplete `HGETALL` reply.
  A shard's state would have to record that all its records have hashes, so that one without a hash counts as damaged.
