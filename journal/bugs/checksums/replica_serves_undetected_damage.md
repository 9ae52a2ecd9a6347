# A replica serves a lost or outdated record until something scans it

Status: partly fixed

- **Symptom.** A read at a damaged replica returns the damaged value. That needs a software bug or faulty memory, because Pebble's checksums cover the disk.
- **Cause.** The [record sum](../../record-sums.md) is compared only by a scan, a copy or a backup, which can be a week away. A delta verifies only the changed records, so a retained copy could return with damage in another.
- **Fix.** A [hash in each record](../../record-hashes.md) stops a changed key or value at its first read. `TestReadOfADamagedRecordIsForwardedAndStartsTheRepair` covers that.
- **Changed headers.** One flipped bit could make a record look like one of an earlier release, which has no hash. On real processes, such reads returned null, `WRONGTYPE` or wrong elements.
  A missing hash now counts as damage in every shard that has a record sum without a sum epoch. Only shards that were created with version 5 or later have that, until `--keep`, so it needs no stored flag.
  `TestRecordWithAChangedHeaderIsNotServed` and `TestRecordsOfAnEarlierFormatNeedNoHash` cover both sides.
- **Leased caches.** Each page of a cache has a hash, and so have its buffered effects and fills. A read that reaches a changed page misses, and an update evicts that page instead of rewriting it.
  `TestChangedPageIsNeverServed` flips every bit of three pages. A lookup in a page of 28 KiB now takes about 1 µs more (0.8 to 1.7 µs, one run each on a busy machine).
- **Earlier formats.** From version 6 on, each replica with a sum epoch rewrites its records that lack hashes, and then stores a local mark with that epoch. A missing hash is damage there too from then on.
  `TestChangedRecordOfAnEarlierFormatIsNotServed` failed before. Each node reads those replicas once at 8 MiB/s and rewrites their old records, which takes about 3 days for 2 TB (reasoned).
- **Returned copies.** A retained copy is scanned while its learner catches up, and is fetched again if it does not match. `TestReturnedCopyIsScannedBeforeItServes` replaces an expected failure.
  The learner becomes ready a second later per 128 MiB, and all scans of a node share 256 MiB/s (reasoned). The node read the same bytes before, a minute later.
- **Still open.** A lost record has no hash to fail, and an outdated one has a valid hash. Only a second structure that every write updates and every lookup reads can reveal them at once.
  `TestLostRecordIsRepairedByACheck` and `TestLostWritesOfAnEntryAreRepairedByACheck` have the expected failures.

## Failed attempt: a second key for each record

From version 6 on, every write also stored the record's index and hash under a second key. Lookups, scans and checks compared the two, once a marker showed that the replica had all second keys.
A background pass added them to existing replicas and new copies. Records up to the index of `--keep` were exempt. An earlier trial had neither that migration nor that exemption.

On real processes, it took over a shard of 300,000 records without a wrong reply in 3,148 rounds of reads and writes. The simulator's tests passed, and so did four scripts that fill disks.

**It does not fix the bug.** Each of these faults was tried with an insertion, an overwrite, a deletion and an `XADD`:

| What the leader loses | Right replies |
| --- | --- |
| Only the record's write, or only that of its second key | 8 of 8 |
| The writes of the entry | 0 of 4 |

One function writes both keys to one batch, so a bug in or above it, or a lost batch, affects both alike. The earlier trial had passed `TestLostRecordIsRepairedByACheck`, but that test deletes its record with a writer of format 5,
which left the second key behind. With a writer of format 6, the read returned null as before.

**It adds a cause of outages.** Intact replicas stop if only their second keys are wrong, and a bug does that to all of them at once. With those keys deleted on all voters, an intact shard served no read.
The trial had such a bug at first: its marker had the key of the empty name, and 30 of 100 simulator seeds failed, nearly all with a system shard that counted as damaged.

| In two runs on a busy machine | Without | With |
| --- | --- | --- |
| CPU time of three voters for a `GET` | 7.6 and 7.4 µs | 19.9 and 18.4 µs |
| For an `XREVRANGE` of 50 entries | 36 and 44 µs | 101 and 83 µs |
| For a `SET` of 256 bytes | 126 and 141 µs | 215 and 188 µs |
| Tables of a million set members of 100 bytes | 117 and 117 MiB | 223 and 227 MiB |

Placement and the size limit count none of that space. The trial was not kept.

**Its other test failures.** Those in `checksum`, `lifecycle` and `protocol` that inject damage changed only the record, so a read found it before the check or the copy that they test. All passed once they changed both keys.
Two tests count lookups or allocations. One seed of `TestFailoverWithSlowSyncsIsTimely` took 5.26 s, and passed without the jobs of the background pass.

**What remains.** Only an ordered hash tree whose root is in the applied state would reveal a lost batch at its first read. It was not built. It replaces the stored layout, and still cannot reveal an entry that was [applied wrongly](wrong_apply_is_copied.md).
