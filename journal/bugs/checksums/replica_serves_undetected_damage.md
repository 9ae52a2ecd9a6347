# A replica serves its own damage until something scans it

Status: open

- **Symptom.** A read at a damaged replica returns the damaged value. That needs a software bug or faulty memory, because Pebble's checksums cover the disk.
- **Cause.** The [record sum](../../record-sums.md) is compared only by a scan, a copy or a backup, which can be a week away. A delta verifies only the changed records, so a retained copy can return with damage in another.
  Such a replica queues its scan a minute later. A node runs those one at a time, at 8 MiB/s.
- **Fix.** None. A hash in each record would stop a changed value, but no lost or stale one. A scan before the return is the cost that a delta avoids.
- **Test.** `TestReturnedCopyVerifiesItselfSoon` has the expected failure.
